# A history with a subscriber, a deactivation and a key rotation, into which the tests plant bugs.
name: procedures
seed: 29
topology: {hosts: 1, relays: 1, views: 1}
population:
  classes:
    - {name: deactivating, posts: 3}
    - {name: rotating, posts: 3}
    - {name: archivist, posts: 250} # It is loaded in two commits.
    - {name: person, count: 10, follows: 5, posts: 3}
duration: 3s
requestTimeout: 20s
writes: {rate: 40}
reads: {rate: 20, readers: 5}
freshness: {rate: 0}
subscribers: {perView: 1}
faults:
  - {kind: changeStatus, at: 1s, class: deactivating, statuses: [deactivated]}
  - {kind: rotateKey, at: 1s, class: rotating}
history: {accountFraction: 1, readFraction: 1}
