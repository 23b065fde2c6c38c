package fault

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/testing/fault/lyingrelay"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// lyingRelayKinds lists the faults that need a lying relay behind each relay.
var lyingRelayKinds = []string{workload.FaultReplay, workload.FaultWithhold, workload.FaultLyingRelay, workload.FaultMigrate}

func needsLyingRelays(fault workload.Fault) bool {
	return slices.Contains(lyingRelayKinds, fault.Kind) && (fault.Kind != workload.FaultMigrate || fault.Stale)
}

// listStaleHosts returns the services that keep signing for an account after it has moved.
func listStaleHosts(definition *workload.Workload) (services []string) {
	for _, fault := range definition.Faults {
		if fault.Kind == workload.FaultMigrate && fault.Stale {
			class := definition.Population.Classes[definition.Population.FindClass(fault.Class)]
			services = append(services, fmt.Sprintf("%s-%d", cluster.RoleHost, *class.Host))
		}
	}
	return services
}

// AddLyingNodes returns the workload's topology with the lying nodes that its faults need.
func AddLyingNodes(definition *workload.Workload) cluster.Topology {
	topology := definition.Topology
	topology.LyingRelays = topology.LyingRelays || slices.ContainsFunc(definition.ListFaults(), needsLyingRelays)
	topology.Services = map[string]cluster.ServiceOverride{}
	maps.Copy(topology.Services, definition.Topology.Services)
	for _, service := range listStaleHosts(definition) {
		override := topology.Services[service]
		override.LyingDirectory = true
		topology.Services[service] = override
	}
	if topology.Args[cluster.RoleLyingRelay] == nil {
		topology.Args = map[string][]string{cluster.RoleLyingRelay: selectRetentionArgs(definition)}
		maps.Copy(topology.Args, definition.Topology.Args)
	}
	return topology
}

// selectRetentionArgs keeps as much of the stream as the longest replay needs.
func selectRetentionArgs(definition *workload.Workload) []string {
	var age time.Duration
	for _, fault := range definition.ListFaults() {
		if fault.Kind == workload.FaultReplay {
			age = max(age, fault.Age)
		}
	}
	if age == 0 {
		return []string{"--retention-bytes", "512MiB"}
	}
	return []string{"--retention-age", (age + time.Minute).String()}
}

func (i *Installation) checkLyingNodes(definition *workload.Workload) error {
	if slices.ContainsFunc(i.faults, needsLyingRelays) && len(i.selectRole(cluster.RoleLyingRelay)) == 0 {
		return fmt.Errorf("faults of the kinds %v need a topology with lyingRelays: true", lyingRelayKinds)
	}
	for _, service := range listStaleHosts(definition) {
		if i.findNode(service, cluster.RoleLyingDirectory) == nil {
			return fmt.Errorf("a stale migration from %s needs a topology with services.%[1]s.lyingDirectory: true", service)
		}
	}
	return nil
}

// callLyingNode calls a procedure, which may last as long as the lie.
func (i *Injector) callLyingNode(ctx context.Context, target *node, nsid string, input, output any) error {
	client := xrpc.Client{HTTP: i.controlClient, BaseURL: target.backendURL, Token: i.AdminToken}
	if err := client.Procedure(ctx, nsid, input, output); err != nil {
		return fmt.Errorf("%s of %s: %w", nsid, target.Name, err)
	}
	return nil
}

// callLyingRelays calls a procedure of the lying relay behind each of relays at once, and returns the outputs in order.
func callLyingRelays[Output any](ctx context.Context, i *Injector, relays []*node, nsid string, input any) ([]Output, error) {
	outputs := make([]Output, len(relays))
	var calls errgroup.Group
	for index, relay := range relays {
		calls.Go(func() error {
			return i.callLyingNode(ctx, i.findNode(relay.Service, cluster.RoleLyingRelay), nsid, input, &outputs[index])
		})
	}
	return outputs, calls.Wait()
}

// pollLyingRelays reads the status of the lying relay behind each of relays until check accepts them.
func (i *Injector) pollLyingRelays(ctx context.Context, relays []*node, check func([]lyingrelay.Status) error) error {
	return session.Poll(ctx, func() error {
		attemptCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), i.Workload.RequestTimeout)
		defer cancel()
		statuses, err := callLyingRelays[lyingrelay.Status](attemptCtx, i, relays, lyingrelay.MethodGetStatus, struct{}{})
		if err != nil {
			return err
		}
		return check(statuses)
	})
}
