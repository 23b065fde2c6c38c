package synthetic

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"go.yaml.in/yaml/v3"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/textfile"
	"mumble.social/mumble/internal/testing/loadgen/workload"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

// checkConcurrency is the number of repositories that one generator damages or checks at a time.
const checkConcurrency = 128

// Workload is the content of a workload file. docs/benchmarks.md describes the fields.
type Workload struct {
	Name     string           `yaml:"name"`
	Seed     uint64           `yaml:"seed"`
	Topology cluster.Topology `yaml:"topology"`
	Dataset  dataset.Config   `yaml:"dataset"`

	BackfillTimeout    time.Duration `yaml:"backfillTimeout"`
	Warmup             time.Duration `yaml:"warmup"`
	Duration           time.Duration `yaml:"duration"`
	ConvergenceTimeout time.Duration `yaml:"convergenceTimeout"`

	WriteRate workload.Rate `yaml:"writeRate"`
	ReadRate  workload.Rate `yaml:"readRate"`
	ProbeRate workload.Rate `yaml:"probeRate"`
	Readers   int           `yaml:"readers"`

	Damage struct {
		At           time.Duration `yaml:"at"`
		Duration     time.Duration `yaml:"duration"`
		Repositories int           `yaml:"repositories"`
	} `yaml:"damage"`
	MigrationAt time.Duration `yaml:"migrationAt"`

	// CheckedAccounts have their final listing compared, and RecordedAccounts are in the history.
	CheckedAccounts  int `yaml:"checkedAccounts"`
	RecordedAccounts int `yaml:"recordedAccounts"`

	Windows    []workload.Window    `yaml:"windows"`
	Thresholds []workload.Threshold `yaml:"thresholds"`
}

// ReadWorkload reads and validates a workload file. An unknown field is an error.
func ReadWorkload(path string) (*Workload, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	definition := &Workload{Topology: cluster.DefaultTopology()}
	definition.Topology.Views, definition.Topology.BasePort = 1, 0
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err = decoder.Decode(definition); err == nil {
		err = errors.Join(definition.Topology.Validate(), definition.Dataset.Validate(), definition.validate())
	}
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return definition, nil
}

func (w *Workload) validate() error {
	topology, damage := &w.Topology, &w.Damage
	switch {
	case w.Name == "" || w.BackfillTimeout <= 0 || w.Duration <= 0 || w.ConvergenceTimeout <= 0 || w.Readers <= 0:
		return errors.New("name, backfillTimeout, duration, convergenceTimeout and readers are required")
	case w.Warmup < 0 || w.Warmup+w.Duration > workload.MaxDuration:
		return fmt.Errorf("warmup=%v and duration=%v, expected at most %v together", w.Warmup, w.Duration, workload.MaxDuration)
	case topology.Hosts < 2 || topology.Views != 1:
		return fmt.Errorf("topology has hosts=%d and views=%d, expected at least 2 hosts and exactly 1 view", topology.Hosts, topology.Views)
	case topology.HostReplicas != 1 || topology.DirectoryReplicas != 1 || topology.RelayMirrors != 0:
		return errors.New("topology has hostReplicas, directoryReplicas or relayMirrors, which synthetic nodes do not support")
	case damage.Repositories < 1 || damage.Repositories >= w.Dataset.Accounts:
		return fmt.Errorf("damage.repositories is %d, expected 1 to %d", damage.Repositories, w.Dataset.Accounts-1)
	case damage.At < 0 || damage.Duration < 0 || damage.At+damage.Duration >= w.Duration || w.MigrationAt < 0 || w.MigrationAt >= w.Duration:
		return fmt.Errorf("damage and migrationAt must lie within duration=%v", w.Duration)
	}
	return nil
}

// toSessionWorkload returns the fields that the load generator's packages read.
func (w *Workload) toSessionWorkload() *workload.Workload {
	converted := &workload.Workload{Name: w.Name, Seed: w.Seed, Concurrency: checkConcurrency, Windows: w.Windows, Thresholds: w.Thresholds}
	converted.History.AccountFraction = float64(w.RecordedAccounts) / float64(w.Dataset.Accounts)
	return converted
}
