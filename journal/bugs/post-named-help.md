# `mumble post help` posted nothing

## Found by

An independent, model-run test of the clients.

## How it showed

The command printed its usage and exited with 0, also after `--`.

## Cause

The library gives every command the subcommands `help` and `h`.

## Fix

Commands without subcommands no longer have them.

## Cost

`mumble post help` needs `--help` for the usage text.

## Tests

`TestPostNamedHelpIsPublished`.
