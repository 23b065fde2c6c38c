// Package workload parses and validates workload files, which docs/benchmarks.md describes.
//
// A Workload is read-only after Parse, and so safe for concurrent use. Every time in it counts from the start of the
// measured window, which follows the warm-up.
package workload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/textfile"
)

// Workload is one benchmark: a network, its accounts, their traffic and the expected results.
type Workload struct {
	Name           string           `yaml:"name"`
	Seed           uint64           `yaml:"seed"`
	Topology       cluster.Topology `yaml:"topology"`
	Population     Population       `yaml:"population"`
	Warmup         time.Duration    `yaml:"warmup"`
	Duration       time.Duration    `yaml:"duration"`
	RequestTimeout time.Duration    `yaml:"requestTimeout"`
	// Concurrency is the number of requests that each share has in flight while it loads. Checks use four times as many.
	Concurrency int `yaml:"concurrency"`
	// PreferLeaders sends requests to the leader of a replicated host. Otherwise they rotate, which also tests forwarding.
	PreferLeaders bool          `yaml:"preferLeaders"`
	Writes        Writes        `yaml:"writes"`
	Reads         Reads         `yaml:"reads"`
	Freshness     Freshness     `yaml:"freshness"`
	Subscribers   Subscribers   `yaml:"subscribers"`
	Events        []Event       `yaml:"events"`
	Faults        []Fault       `yaml:"faults"`
	RandomFaults  *RandomFaults `yaml:"randomFaults"`
	Notes         []Note        `yaml:"notes"`
	Checks        Checks        `yaml:"checks"`
	History       History       `yaml:"history"`
	Windows       []Window      `yaml:"windows"`
	Thresholds    []Threshold   `yaml:"thresholds"`
}

// Population describes the accounts and the records that they hold before the traffic starts.
type Population struct {
	HostSkew     float64      `yaml:"hostSkew"` // The Zipf exponent of accounts over hosts; 0 is uniform.
	P256Fraction float64      `yaml:"p256Fraction"`
	PostLength   Distribution `yaml:"postLength"` // Characters of text.
	// LinkFraction is the fraction of posts with an external link card, which adds about 400 bytes.
	LinkFraction float64 `yaml:"linkFraction"`
	Classes      []Class `yaml:"classes"`
	// LoadTimeLimit, if set, omits the trailing accounts without popularity that are not loaded by then.
	LoadTimeLimit time.Duration `yaml:"loadTimeLimit"`
}

// Class is a group of accounts with the same distributions. A class of one is a named account.
type Class struct {
	Name  string `yaml:"name"`
	Count int    `yaml:"count"`
	Host  *int   `yaml:"host"` // The index of the host of all its accounts; absent: by HostSkew.

	Follows Distribution `yaml:"follows"`
	// Popularity is the relative probability of being followed, liked and read.
	Popularity Distribution `yaml:"popularity"`
	// Followers, if set, is each account's exact follower count, and Popularity then affects only likes and reads.
	Followers int `yaml:"followers"`

	Posts   Distribution `yaml:"posts"`
	Replies Distribution `yaml:"replies"`
	Likes   Distribution `yaml:"likes"`
	Reposts Distribution `yaml:"reposts"`

	// WriteActivity and ReadActivity are the relative probabilities of sending a write and a read.
	WriteActivity Distribution `yaml:"writeActivity"`
	ReadActivity  Distribution `yaml:"readActivity"`
}

// UnmarshalYAML applies the defaults of a class.
func (c *Class) UnmarshalYAML(unmarshal func(any) error) error {
	type class Class
	*c = Class{Count: 1, Popularity: Constant(1), WriteActivity: Constant(1), ReadActivity: Constant(1)}
	return unmarshal((*class)(c))
}

// Mix maps operation names to relative weights.
type Mix map[string]float64

// UnmarshalYAML replaces the default mix instead of adding to it.
func (m *Mix) UnmarshalYAML(unmarshal func(any) error) error {
	*m = nil
	return unmarshal((*map[string]float64)(m))
}

// WriteNames and ReadNames are the valid keys of the write mix and the read mix.
var (
	WriteNames = []string{"post", "reply", "quote", "like", "repost", "follow", "block", "delete", "event"}
	ReadNames  = []string{
		"getTimeline", "getAuthorFeed", "getPostThread", "getPosts", "getLikes", "getRepostedBy",
		"getProfile", "getProfiles", "getFollows", "getFollowers",
		"getFeed", "searchPosts", "searchActors", "searchActorsTypeahead", "listNotifications", "getUnreadCount",
	}
)

// Writes describes the commits that accounts send to their hosts.
type Writes struct {
	Rate Rate `yaml:"rate"`
	Mix  Mix  `yaml:"mix"`
	// OperationsPerCommit above 1 uses applyWrites.
	OperationsPerCommit Distribution `yaml:"operationsPerCommit"`
	// HostReadFraction is the fraction of acknowledged writes that is read back from the host.
	HostReadFraction float64 `yaml:"hostReadFraction"`
}

// Reads describes the requests that accounts send to views.
type Reads struct {
	Rate     Rate    `yaml:"rate"`
	ViewSkew float64 `yaml:"viewSkew"` // The Zipf exponent of readers over views; 0 is uniform.
	// Readers is the number of concurrent sessions, drawn from the accounts by read activity.
	Readers        int `yaml:"readers"`
	ReaderBehavior `yaml:",inline"`
}

// ReaderBehavior describes what each reader asks for.
type ReaderBehavior struct {
	Mix Mix `yaml:"mix"`
	// Feeds are the names of the apps' feeds from which getFeed draws uniformly.
	Feeds []string `yaml:"feeds"`
	// AuthenticatedFraction is the fraction of readers that send a token on every read, not only where one is required.
	AuthenticatedFraction float64      `yaml:"authenticatedFraction"`
	PageSize              Distribution `yaml:"pageSize"`
	PageDepth             Distribution `yaml:"pageDepth"` // Pages read in sequence.
	// MinRevFraction is the fraction of reads that require the subject's last acknowledged revision.
	MinRevFraction float64 `yaml:"minRevFraction"`
	// RecentFraction is the fraction of reads, likes, reposts and replies that concern a post of this run.
	RecentFraction float64 `yaml:"recentFraction"`
	// Compression makes readers accept gzip. Only the responses that are decoded or paged are decompressed.
	Compression bool `yaml:"compression"`
}

// Freshness describes the probes, which are writes in addition to Writes.Rate.
type Freshness struct {
	Rate    float64       `yaml:"rate"`    // Probes per second; each costs one read of every view.
	Authors int           `yaml:"authors"` // The number of probed accounts, drawn by write activity.
	Timeout time.Duration `yaml:"timeout"` // After this time a write counts as never visible.
}

// Subscribers describes the consumers of subscribeChanges, which copy every repository.
type Subscribers struct {
	PerView int `yaml:"perView"` // In each share.
	// OfflineTime, if set, makes all but a view's first alternate between that time connected and that time disconnected.
	OfflineTime time.Duration `yaml:"offlineTime"`
}

// Event is additional traffic for a period. Exactly one of its pointer fields is set.
type Event struct {
	At       time.Duration `yaml:"at"`
	Duration time.Duration `yaml:"duration"`
	HotPost  *HotPost      `yaml:"hotPost"`
	Purge    *Purge        `yaml:"purge"`
	Import   *Import       `yaml:"import"`
}

// HotPost is one post that many accounts like, answer and read. Rates are per second.
type HotPost struct {
	Author  string  `yaml:"author"` // A class, of whose first account a loaded post is used.
	Post    int     `yaml:"post"`   // The index of that post, from the newest.
	Likes   float64 `yaml:"likes"`
	Replies float64 `yaml:"replies"`
	Reads   float64 `yaml:"reads"`
}

// The values of Purge.Mode.
const (
	PurgeContiguous = "contiguous"
	PurgeRandom     = "random"
	PurgeSingle     = "single"
	PurgeTakedown   = "takedown"
)

// Purge removes the bulk-loaded posts of one class.
type Purge struct {
	Class string  `yaml:"class"`
	Mode  string  `yaml:"mode"`
	Rate  float64 `yaml:"rate"` // Records per second.
}

// Import writes new posts to the accounts of one class, in the largest commits.
type Import struct {
	Class string  `yaml:"class"`
	Rate  float64 `yaml:"rate"` // Records per second.
}

// Note is a line of progress that explains what happens at a time.
type Note struct {
	At   time.Duration `yaml:"at"`
	Text string        `yaml:"text"`
}

// Checks says how much is compared with the model.
type Checks struct {
	DeepFraction float64 `yaml:"deepFraction"` // The fraction of responses that is decoded and fully checked.
	// ListingFraction is the fraction of the accounts written to whose final listing is compared with the model.
	ListingFraction    float64       `yaml:"listingFraction"`
	ConvergenceTimeout time.Duration `yaml:"convergenceTimeout"`
	// ViewsPerAccount is the number of views, different ones for each account, in which its head is awaited after
	// loading and compared at the end; 0 is all. Damaged, purged, named and recorded accounts are checked in all.
	ViewsPerAccount int `yaml:"viewsPerAccount"`
	// AllViewsTime is the time in which, after that, as many accounts as possible are compared in the other views too.
	AllViewsTime time.Duration `yaml:"allViewsTime"`
}

// History says what --history records.
type History struct {
	AccountFraction float64 `yaml:"accountFraction"`
	ReadFraction    float64 `yaml:"readFraction"` // Of the reads that concern a sampled account.
}

// Window names a part of the measured window, for which the report has separate figures.
type Window struct {
	Name string        `yaml:"name"`
	From time.Duration `yaml:"from"`
	To   time.Duration `yaml:"to"`
	// Healthy states, in the history, that 99% of the commits of this window must appear in every view within 2 s.
	Healthy bool `yaml:"healthy"`
	// Affected names the hosts and views that a fault stops or cuts off. The metric freshness_unaffected omits them.
	Affected []string `yaml:"affected"`
	// BaselineWindow names a window with the same writes and fewer reads, whose CPU time read.net_cpu_us subtracts.
	BaselineWindow string `yaml:"baselineWindow" json:",omitempty"`
}

func defaults() Workload {
	topology := cluster.DefaultTopology()
	topology.BasePort = 0
	return Workload{
		Topology:       topology,
		RequestTimeout: 10 * time.Second,
		Concurrency:    256,
		Population: Population{
			PostLength:   Distribution{Type: "lognormal", Mean: 120, Sigma: 0.7, Min: 1, Max: 300},
			LinkFraction: 0.2,
		},
		Writes: Writes{
			Mix:                 Mix{"like": 70, "post": 6, "reply": 4, "quote": 1, "repost": 10, "follow": 4, "block": 0.2, "delete": 3},
			OperationsPerCommit: Constant(1),
			HostReadFraction:    0.001,
		},
		Reads: Reads{Readers: 10_000, ReaderBehavior: ReaderBehavior{
			Mix: Mix{
				"getTimeline": 40, "getAuthorFeed": 12, "getPostThread": 18, "getPosts": 6, "getLikes": 2,
				"getRepostedBy": 1, "getProfile": 15, "getProfiles": 2, "getFollows": 2, "getFollowers": 2,
			},
			AuthenticatedFraction: 0.5,
			PageSize:              Constant(30),
			PageDepth:             Constant(1),
			MinRevFraction:        0.01,
			RecentFraction:        0.7,
		}},
		Freshness: Freshness{Rate: 50, Authors: 200, Timeout: 30 * time.Second},
		Checks:    Checks{DeepFraction: 0.005, ListingFraction: 1, ConvergenceTimeout: 2 * time.Minute},
		History:   History{AccountFraction: 0.01, ReadFraction: 0.05},
	}
}

// ReadFile reads and parses the workload file at path.
func ReadFile(path string) (*Workload, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	workload, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

// Parse decodes a workload, applies the defaults and validates it. An unknown field is an error.
func Parse(content []byte) (*Workload, error) {
	workload := defaults()
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(&workload); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	if err := workload.validate(); err != nil {
		return nil, err
	}
	return &workload, nil
}

// AccountCount returns the size of the population.
func (p Population) AccountCount() int {
	count := 0
	for _, class := range p.Classes {
		count += class.Count
	}
	return count
}

// FindClass returns the index of the class with the given name, or -1.
func (p Population) FindClass(name string) int {
	for index, class := range p.Classes {
		if class.Name == name {
			return index
		}
	}
	return -1
}

// HasBulkWrites reports whether a purge or an import names the class.
func (w *Workload) HasBulkWrites(class string) bool {
	return slices.ContainsFunc(w.Events, func(event Event) bool {
		return event.Purge != nil && event.Purge.Class == class || event.Import != nil && event.Import.Class == class
	})
}
