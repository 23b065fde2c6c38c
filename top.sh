#!/bin/bash
b=$1; p=$2; n=$3; shift 3
go tool pprof -top -cum "$@" $b $p 2>/dev/null | awk 'NR>7{print $1,$4,$6}' | sed 's|mumble.social/mumble/internal/||; s|github.com/cockroachdb/pebble/v2|pebble|' | head -$n
