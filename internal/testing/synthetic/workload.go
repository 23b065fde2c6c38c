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

// recordedReadFraction is the fraction of the reads about a recorded account that a history has.
const recordedReadFraction = 0.1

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
	// Readers is a number of arbitrary accounts that read, instead of Dataset.Readers.
	Readers int   `yaml:"readers"`
	Reads   Reads `yaml:"reads"`

	Damage struct {
		At           time.Duration `yaml:"at"`
		Duration     time.Duration `yaml:"duration"`
		Repositories int           `yaml:"repositories"`
	} `yaml:"damage"`
	MigrationAt *time.Duration `yaml:"migrationAt"` // Absent: no migration.

	// CheckedAccounts have their final listing compared, and RecordedAccounts are in the history.
	CheckedAccounts  int `yaml:"checkedAccounts"`
	RecordedAccounts int `yaml:"recordedAccounts"`

	Windows    []workload.Window    `yaml:"windows"`
	Thresholds []workload.Threshold `yaml:"thresholds"`
}

// Reads describes the readers' behavior.
type Reads struct {
	workload.ReaderBehavior `yaml:",inline"`
	// Activity is the relative probability of a reader's sending a read or a write. Absent: equal.
	Activity workload.Distribution `yaml:"activity"`
	// ArrivalRate, if set, makes the readers active one after another, each with a read of its timeline.
	ArrivalRate workload.Rate `yaml:"arrivalRate"`
	// MassFollowerFraction is the fraction of reads that are timelines of mass followers, who send no others.
	MassFollowerFraction float64 `yaml:"massFollowerFraction"`
	WriterFraction       float64 `yaml:"writerFraction"` // The fraction of writes that active readers send.
	DeepFraction         float64 `yaml:"deepFraction"`   // The fraction of responses that is decoded and fully checked.
}

func newDefaultReads() Reads {
	return Reads{DeepFraction: 0.02, ReaderBehavior: workload.ReaderBehavior{
		Mix:      workload.Mix{"getTimeline": 40, "getPostThread": 24, "getProfile": 17, "getAuthorFeed": 12, "getLikes": 3, "getFollows": 2, "getFollowers": 2},
		PageSize: workload.Constant(30), PageDepth: workload.Constant(1),
	}}
}

// ReadWorkload reads and validates a workload file. An unknown field is an error.
func ReadWorkload(path string) (*Workload, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	definition := &Workload{Topology: cluster.DefaultTopology(), Reads: newDefaultReads()}
	definition.Topology.Views, definition.Topology.BasePort = 1, 0
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err = decoder.Decode(definition); err == nil {
		err = errors.Join(definition.Topology.Validate(), definition.Dataset.Validate(), definition.validate(), definition.validateTraffic())
	}
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return definition, nil
}

func (w *Workload) validate() error {
	topology, damage := &w.Topology, &w.Damage
	switch {
	case w.Name == "" || w.BackfillTimeout <= 0 || w.Duration <= 0 || w.ConvergenceTimeout <= 0:
		return errors.New("name, backfillTimeout, duration and convergenceTimeout are required")
	case w.Readers < 0 || (w.Readers > 0) == (w.Dataset.Readers.Count > 0):
		return fmt.Errorf("readers=%d and dataset.readers.count=%d, expected exactly one to be positive", w.Readers, w.Dataset.Readers.Count)
	case w.Reads.MassFollowerFraction > 0 && w.Dataset.Readers.MassFollowers == 0:
		return errors.New("reads.massFollowerFraction needs dataset.readers.massFollowers")
	case w.Warmup < 0 || w.Warmup+w.Duration > workload.MaxDuration:
		return fmt.Errorf("warmup=%v and duration=%v, expected at most %v together", w.Warmup, w.Duration, workload.MaxDuration)
	case topology.Hosts < 2 || topology.Views != 1:
		return fmt.Errorf("topology has hosts=%d and views=%d, expected at least 2 hosts and exactly 1 view", topology.Hosts, topology.Views)
	case topology.HostReplicas != 1 || topology.DirectoryReplicas != 1 || topology.RelayReplicas != 1 || topology.RelayMirrors != 0:
		return errors.New("topology has hostReplicas, directoryReplicas, relayReplicas or relayMirrors, which synthetic nodes do not support")
	case damage.Repositories < 0 || damage.Repositories >= w.Dataset.Accounts:
		return fmt.Errorf("damage.repositories is %d, expected 0 to %d", damage.Repositories, w.Dataset.Accounts-1)
	case damage.At < 0 || damage.Duration < 0 || damage.At+damage.Duration >= w.Duration || w.MigrationAt != nil && (*w.MigrationAt < 0 || *w.MigrationAt >= w.Duration):
		return fmt.Errorf("damage and migrationAt must lie within duration=%v", w.Duration)
	}
	return nil
}

func (w *Workload) validateTraffic() error {
	problems, reads := []error{w.toSessionWorkload().ValidateReadsAndReport()}, &w.Reads
	check := func(field string, err error) {
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", field, err))
		}
	}
	check("writeRate", w.WriteRate.Validate())
	check("readRate", w.ReadRate.Validate())
	check("probeRate", w.ProbeRate.Validate())
	check("reads.arrivalRate", reads.ArrivalRate.Validate())
	check("reads.activity", reads.Activity.Validate())
	check("reads.massFollowerFraction", workload.CheckFraction(reads.MassFollowerFraction))
	check("reads.writerFraction", workload.CheckFraction(reads.WriterFraction))
	check("reads.deepFraction", workload.CheckFraction(reads.DeepFraction))
	return errors.Join(problems...)
}

// toSessionWorkload returns the fields that the load generator's packages read.
func (w *Workload) toSessionWorkload() *workload.Workload {
	converted := &workload.Workload{Name: w.Name, Seed: w.Seed, Duration: w.Duration, Concurrency: checkConcurrency, Windows: w.Windows, Thresholds: w.Thresholds}
	converted.History.AccountFraction = float64(w.RecordedAccounts) / float64(w.Dataset.Accounts)
	converted.History.ReadFraction = recordedReadFraction
	converted.Reads.ReaderBehavior, converted.Checks.DeepFraction = w.Reads.ReaderBehavior, w.Reads.DeepFraction
	return converted
}
