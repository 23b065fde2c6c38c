# How a client finds the members of a replicated service

## Problem

A DID document names one URL for a host, and a replicated host has three members. When the member at that URL dies,
relays, views and the directory's consumers must reach another within a second.

## Options

All were reasoned about; the last was built.

| Option | Why not |
|---|---|
| Require a load balancer or several DNS records | `mumble up` has neither, and a dialer that tries addresses in turn waits long for a silent one. Operators can still do it. |
| One port shared by all members (`SO_REUSEPORT`) | One machine only, and a paused member keeps its share of the connections. |
| List the members in each DID document | A change of membership would need an operation for every account. |
| A file of routes on every node | Operators share nothing, so nobody can write it. |
| Each response names the members and the leader | Chosen. |

`internal/netclient` keeps the table, and stores it so that a node that restarts while the first member is down still
finds the others. Learned URLs pass the private-address guard like any other. A read moves to the next member after any
error. A write moves only if it was never sent. Mirrors use the same header to name each other.

A member that has peers writes a keepalive to each idle stream every 250 ms, and a subscriber leaves it after a second of
silence. A standard peer gets 30 s.

## What it does not cover

A node with an empty disk that starts while the member at the public URL is down cannot learn the others.
