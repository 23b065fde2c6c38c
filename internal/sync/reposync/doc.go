// Package reposync keeps a verified, ordered copy of many repositories in step with their hosts.
// A relay and a view's indexer each run one Engine, and store its output through a repostate.Sink.
//
// # Data flow
//
// An input is a stream event, a head that a host lists, or a host's answer to a repair request. Every input is verified,
// then waits for an identity barrier that started after it was received, and is then given to the repository's
// repostate.Machine. The machine emits changes, which reach the sink in batches together with the cursors of the inputs
// that they complete. Only signed commits are taken from a stream: unsigned events and listed heads merely make the
// engine ask the account's current host.
//
// # Parts
//
// This package creates the parts and connects them (parts.go), carries out what a machine decides (effects.go), and
// reports status. A part imports only those listed before it, and reaches a later one through an interface that it
// declares itself. test/imports enforces that.
//
//	Pure          verify        checks one frame
//	              delivery      decides whether a missing commit is lost or late
//	              blocksource   decides which relay sends a view the blocks
//	              selection     decides which accounts a view of selected collections tracks
//	Shared        env           settings, the node's services, the mutex
//	              hostclient    HTTP requests to peers
//	              resume state    stored keys, and cursors behind unfinished inputs
//	              peer          hosts and sources
//	              repotable     the repositories with work in progress
//	              output        from the machines to the sink
//	              accountlimit  a relay's limit of accounts for each host
//	Workers       identitysync  identity changes
//	              purgetree     the whole trees that replace the proofs of a purge
//	              backlog       bulk and late commits, at the scheduler's pace
//	              ingest        from a socket to a machine
//	              audit         commits that no stream delivers
//	              namedviews    accounts of failing hosts, from other views
//	              repair        the machines' requests to hosts
//	              readiness     which accounts may be served
//
// # Concurrency
//
// The Engine has one mutex, in an env.Monitor, which guards all machines and queues and is taken once per batch of
// inputs. Run owns every goroutine.
package reposync
