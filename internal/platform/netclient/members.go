package netclient

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
)

// Response headers by which a replicated service describes itself.
const (
	MembersHeader = "Mumble-Members" // Comma-separated URLs of all members.
	LeaderHeader  = "Mumble-Leader"  // URL of the current leader.
)

const (
	maxServiceCount = 10_000
	maxMemberCount  = 9
	// failureBackoff is how long a leader hint for a member that failed is ignored.
	failureBackoff = 3 * time.Second
	// spreadBackoff is how long a member that failed gets no requests merely to spread load.
	spreadBackoff = time.Minute
)

// replicatedService is what the responses of one service said about its members.
type replicatedService struct {
	membersHeader string
	members       []string // Always includes the service's own URL.
	preferred     string
	spreadMember  string // Drawn at random.
	failedAt      map[string]time.Time
	isProvisional bool
}

type memberTable struct {
	path     string
	mutex    sync.Mutex
	services map[string]*replicatedService // By the service's public URL.
}

// loadMemberTable reads the file at path. The table is a cache that the next
// response of each service refills, so a missing or damaged file is empty.
func loadMemberTable(path string) *memberTable {
	table := &memberTable{path: path, services: make(map[string]*replicatedService)}
	var headers map[string]string
	if content, err := os.ReadFile(path); err == nil && json.Unmarshal(content, &headers) == nil {
		for service, header := range headers {
			table.setMembers(service, header)
		}
	}
	return table
}

func (t *memberTable) save() {
	if t.path == "" {
		return
	}
	headers := make(map[string]string, len(t.services))
	for service, state := range t.services {
		if !state.isProvisional {
			headers[service] = state.membersHeader
		}
	}
	content, _ := json.Marshal(headers)
	_ = renameio.WriteFile(t.path, content, 0o600) // See loadMemberTable.
}

func (t *memberTable) setMembers(service, header string) *replicatedService {
	state := &replicatedService{membersHeader: header, members: []string{service}, preferred: service, failedAt: make(map[string]time.Time)}
	for text := range strings.SplitSeq(header, ",") {
		member, err := NormalizeURL(text)
		if err == nil && len(state.members) <= maxMemberCount && !slices.Contains(state.members, member) {
			state.members = append(state.members, member)
		}
	}
	state.spreadMember = state.members[rand.IntN(len(state.members))]
	t.services[service] = state
	return state
}

// SelectMember returns the URL to use for the service's next request, and the
// number of URLs known for the service.
func (c *Client) SelectMember(service string) (member string, memberCount int) {
	c.members.mutex.Lock()
	defer c.members.mutex.Unlock()
	if state := c.members.services[service]; state != nil {
		return state.preferred, len(state.members)
	}
	return service, 1
}

// selectAnyMember is SelectMember without regard to the leader.
func (c *Client) selectAnyMember(service string) (member string, memberCount int) {
	member, memberCount = c.SelectMember(service)
	c.members.mutex.Lock()
	defer c.members.mutex.Unlock()
	if state := c.members.services[service]; state != nil && time.Since(state.failedAt[state.spreadMember]) > spreadBackoff {
		member = state.spreadMember
	}
	return member, memberCount
}

// ReportFailure moves the service's later requests away from member, to the
// member whose last failure is oldest.
func (c *Client) ReportFailure(service, member string) {
	c.members.mutex.Lock()
	defer c.members.mutex.Unlock()
	state := c.members.services[service]
	if state == nil {
		c.reportUnreachable(service)
	}
	if state == nil || !slices.Contains(state.members, member) {
		return
	}
	state.failedAt[member] = time.Now()
	if state.preferred == member {
		state.preferred = slices.MinFunc(state.members, func(a, b string) int { return state.failedAt[a].Compare(state.failedAt[b]) })
	}
}

// ObserveHeaders learns the service's members and leader from one of its responses.
func (c *Client) ObserveHeaders(service string, header http.Header) {
	membersHeader := header.Get(MembersHeader)
	if membersHeader == "" {
		return
	}
	table := c.members
	table.mutex.Lock()
	defer table.mutex.Unlock()
	state := table.services[service]
	if state == nil && len(table.services) >= maxServiceCount {
		return
	}
	if state == nil || state.membersHeader != membersHeader && !state.isProvisional {
		state = table.setMembers(service, membersHeader)
		table.save()
	}
	leader := header.Get(LeaderHeader)
	if leader != state.preferred && slices.Contains(state.members, leader) && time.Since(state.failedAt[leader]) > failureBackoff {
		state.preferred = leader
	}
}
