// Package reposync keeps a verified, ordered copy of many repositories in step with their hosts.
// A relay and a view's indexer each run one Engine and store its output through a Sink.
//
// # Data flow
//
// An input is a stream event, a head that a host lists, or a host's answer to a repair request.
// Every input is verified, then waits for an identity barrier that started after it was received,
// and is then given to the repository's state machine, which is deterministic and does no I/O. The
// machine emits Changes, which the Engine sends to the Sink in batches together with the cursors of
// the inputs that they complete.
//
// Only signed commits are taken from a stream. Unsigned events and listed heads merely make the
// Engine ask the account's current host.
//
//	Machine        machine, machine_*, repairstate          the state machine
//	ingestion          source, admission, input, verifier       from a socket to the machine
//	deferral           deferral, deferredrepo, prefetch         bulk and late commits, at the scheduler's pace
//	                   pacing, spool                            their class of work, and their overflow on disk
//	repairer           repair, request, fetch, snapshot         the machine's requests to hosts
//	                   exportbuffer, memberroutes               their memory, and members in place of a host's URL
//	headAudit          audit, compare, missing, omissions       commits that no stream delivers
//	                   lagging                                  commits that wait in a relay behind their account
//	directoryFollower  directory, webaccounts                   identity changes
//	unresolvedTable    unresolved                               listed accounts whose identity is unavailable
//	hostTable          hosttable, hostpolicy, accountlimit      hosts, bans and quotas
//	                   relayhosts                               hosts that the directory does not name
//	readiness          readiness, unconfirmed                   which accounts may be served
//	writer             output, cursor                           from the machine to the sink
//
// rolePolicy holds the differences between a relay and a view.
//
// # Concurrency
//
// The parts share a core, whose one mutex guards all state machines and queues, and is taken once per
// batch of inputs. No network I/O, no access to the Sink and no signature check happens under it. Run
// owns every goroutine: up to three per source, two per host, the verifiers and deferral workers, the repair
// requests, and two that write to the Sink.
package reposync
