// Package reposync keeps a verified, ordered copy of many repositories in step with their hosts.
// A relay and a view's indexer each run one Engine and store its output through a Sink.
//
// # Data flow
//
// An input is a stream event, a head that a host lists, or a host's answer to a repair request.
// Every input is verified, then waits for an identity barrier that started after it was received,
// and is then given to the repository's state machine (repoMachine), which is deterministic and
// does no I/O. The machine emits Changes, which the Engine sends to the Sink in batches together
// with the cursors of the inputs that they complete.
//
// Only signed commits are taken from a stream. Unsigned events and listed heads merely make the
// Engine ask the account's current host.
//
// # Concurrency
//
// One mutex, Engine.mu, guards all state machines and queues, and is taken once per batch of
// inputs. No I/O and no cryptography happens under it. Run owns every goroutine: one per source,
// one per audited host, the verifiers, the repair requests, and the sink's writer.
package reposync
