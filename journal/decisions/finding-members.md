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

`internal/platform/netclient` keeps the table, and stores it so that a node that restarts while the first member is down still
finds the others. Learned URLs pass the private-address guard like any other. A read moves to the next member after any
error. A write moves only if it was never sent. Mirrors use the same header to name each other.

A stream server writes a keepalive to each idle stream every 250 ms. A subscriber leaves a member that has peers after a second of
silence, and any other Mumble node after 3 s. A standard peer gets 30 s.

## A paused machine

On real machines, a view applied nothing for the 12 s in which one machine was paused. It held a relay, the other relay's mirror, one
member of each host, and partition leaders. `workloads/machine-pause.yaml` reproduces that on one machine. Reading the code gave three causes,
which were fixed together:

| Cause | Fix |
|---|---|
| A partition's new leader had never contacted the relays or hosts, so it knew only their URLs, which were on the paused machine | Every member of a partition asks each relay and host for its members, at the start and every 10 minutes |
| The mirror of the paused relay stayed ready and sent keepalives for 30 s, so the audit took it for a working stream | Relays send keepalives too, so the mirror gives up after 3 s |
| A request to a paused host member hung for 10 s. It then ended as canceled, which is not reported as a failure, so the next one went to the same member | A read that has waited 500 ms checks the member's `/healthz`, and moves to another member if that takes a second |

A short timeout on the read itself would have been simpler, but would repeat the requests of a host that is merely overloaded.

Freshness from 6 to 9 s into the pause, one run each on a shared machine: the median fell from 4,936 ms (that is, until the pause ended) to
22 ms, and the disruption from 13 s to 3 s.

## An empty view while the first member is down

Such a view has no response to learn from. Its relays know the members, but a view trusts no relay, and whoever answers for a host
decides its accounts' status and heads. So the host signs the list, with a nonce, and the relay only passes the request on. It stores nothing, and no list can be replayed.

The hard part is which key speaks for a host. All options were reasoned about; the last was built (`internal/sync/hostmembers`).

| The signer is | Why not |
|---|---|
| A key of some account that names the host | My first idea. Anyone can create an identity that names any host, with a key of their own. |
| A key of most such accounts, or of the oldest | Identities are free, and can be created before the host exists. |
| Whatever the directory fetched from the host's URL | The directory would dial out, and be trusted for more than order. |
| A rotation key of **every** such account | Its holder could point each of them at any URL anyway, so the list gives it nothing new. |

The price: one account without the host's key, a `did:web` included, disables this for its host, whose accounts then stay unavailable until the
first member returns. The check scans the identity mirror, one scan at a time; it was not timed on a large one. Members learned this way are
provisional: they get no credentials, are not stored, and are dropped when the host's URL answers or an account without the key appears.
A `did:web` that the view has never seen is noticed only at the next check, 500 ms later.

A view now also uses the list for single accounts; see [foreign-identity-blocks-member-discovery.md](../bugs/foreign-identity-blocks-member-discovery.md).

A relay with an empty disk has no third party to ask. For a directory, the operator lists the members.

## An empty relay without another relay

A replicated host now announces its members to the directory every 30 s, which keeps them in its leader's memory, by URL and signing key. A relay asks for the keys
of one identity there, and then treats the listed members like a relay: one must sign its nonce, with a rotation key of every identity. So the directory is trusted for nothing new.
The alternative, a list in `requestCrawl`, reaches only the relays that the host names, and lets anyone start scans of the identities.

A relay without `--host` for that host, and a host with a foreign identity, remain: the first would need that anonymous trigger, and the second a subscription that counts for only some accounts.
