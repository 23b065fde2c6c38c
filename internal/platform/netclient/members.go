package netclient

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

// Response headers by which a replicated service describes itself.
const (
	MembersHeader = "Mumble-Members" // Comma-separated URLs of all members.
	LeaderHeader  = "Mumble-Leader"  // URL of the current leader.
)

const (
	maxServiceCount     = 10_000
	maxMemberCount      = 9
	maxURLBytes         = 270 // A scheme, a DNS name, a port and a separator.
	evictionSampleCount = 32
	// failureBackoff is how long a leader hint for a member that failed is ignored.
	failureBackoff = 3 * time.Second
	// spreadBackoff is how long a member that failed gets no requests merely to spread load.
	spreadBackoff = time.Minute
	// responseLifetime is how long a member's response spares a write the health check.
	responseLifetime = 10 * time.Second
)

// replicatedService is what the responses of one service said about its members.
type replicatedService struct {
	membersHeader string
	listed        []string // The valid URLs of membersHeader.
	members       []string // The service's own URL, and listed.
	names         string   // The ServiceHeader of the service's own URL; empty if it sends none.
	preferred     string
	leader        string // The last one that a response has named.
	spreadMember  string // Drawn at random.
	failedAt      map[string]time.Time
	responder     string // The member that responded last, at respondedAt, unless it has failed since.
	respondedAt   time.Time
	isProvisional bool
	usedAt        time.Time
	validatedAt   time.Time // When the service's own URL last named the members, or was asked for them.
}

type memberTable struct {
	fs          vfs.FS // Nil for the real file system.
	path        string
	saveLimiter *rate.Limiter
	saveMutex   sync.Mutex // Orders the writes of the file. It is taken before mutex.

	mutex     sync.Mutex
	services  map[string]*replicatedService // By the service's public URL.
	saveTimer *time.Timer                   // Set while a save is delayed.
}

func isWithinLimits(service, membersHeader, names string) bool {
	return len(service) <= maxURLBytes && len(membersHeader) <= maxMemberCount*maxURLBytes && len(names) <= 2*maxURLBytes
}

// setMembers keeps the service's names. It requires mutex.
func (t *memberTable) setMembers(service, header string) *replicatedService {
	state := &replicatedService{membersHeader: header, members: []string{service}, preferred: service, failedAt: make(map[string]time.Time), usedAt: time.Now()}
	for text := range strings.SplitSeq(header, ",") {
		if member, err := NormalizeURL(text); err == nil && len(state.listed) < maxMemberCount {
			state.listed = append(state.listed, member)
			if !slices.Contains(state.members, member) {
				state.members = append(state.members, member)
			}
		}
	}
	state.spreadMember = state.members[rand.IntN(len(state.members))]
	if previous := t.services[service]; previous != nil {
		state.names, state.validatedAt = previous.names, previous.validatedAt
	} else if len(t.services) >= maxServiceCount {
		t.evictService()
	}
	t.services[service] = state
	return state
}

// evictService removes the least recently used service of a sample. It requires mutex.
func (t *memberTable) evictService() {
	oldest, sampleCount := "", 0
	for service, state := range t.services {
		if oldest == "" || state.usedAt.Before(t.services[oldest].usedAt) {
			oldest = service
		}
		if sampleCount++; sampleCount == evictionSampleCount {
			break
		}
	}
	delete(t.services, oldest)
}

// SelectMember returns the URL to use for the service's next request, and the
// number of URLs known for the service.
func (c *Client) SelectMember(service string) (member string, memberCount int) {
	c.members.mutex.Lock()
	defer c.members.mutex.Unlock()
	state := c.members.services[service]
	if state == nil {
		return service, 1
	}
	state.usedAt = time.Now()
	if state.usedAt.Sub(state.validatedAt) > revalidationInterval && !state.isProvisional {
		state.validatedAt = state.usedAt
		go c.revalidateMembers(service) // It ends within probeTimeout.
	}
	return state.preferred, len(state.members)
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
	if state.failedAt[member] = time.Now(); state.responder == member {
		state.responder = ""
	}
	if state.preferred == member {
		state.preferred = slices.MinFunc(state.members, func(a, b string) int { return state.failedAt[a].Compare(state.failedAt[b]) })
	}
}

// listElectorate returns the service's members if member is known to lead them, and otherwise nil.
func (t *memberTable) listElectorate(service, member string) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.services[service]; state != nil && state.leader == member {
		return state.listed
	}
	return nil
}

// hasRespondedRecently reports whether member is known to be up.
func (t *memberTable) hasRespondedRecently(service, member string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.services[service]
	return state != nil && state.responder == member && time.Since(state.respondedAt) < responseLifetime
}

// ObserveHeaders learns the service's members and leader from a response of its own URL.
func (c *Client) ObserveHeaders(service string, header http.Header) {
	_ = c.ObserveMemberHeaders(service, service, header) // The service's own URL is always a member.
}

// ObserveMemberHeaders is ObserveHeaders for a response of member. It returns ErrNotMember if the response is not the service's.
func (c *Client) ObserveMemberHeaders(service, member string, header http.Header) error {
	if member == service && header.Get(MembersHeader) == "" {
		return nil
	}
	isChanged, err := c.members.observeHeaders(service, member, header)
	if isChanged {
		c.members.requestSave()
	}
	return err
}

func (t *memberTable) observeHeaders(service, member string, header http.Header) (isChanged bool, err error) {
	membersHeader, names := header.Get(MembersHeader), header.Get(ServiceHeader)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.services[service]
	switch {
	case member != service && state == nil:
		return false, nil
	case member != service && !state.isMemberResponse(header):
		return false, fmt.Errorf("%s is not a member of %s: %w", member, service, ErrNotMember)
	case membersHeader == "" || !isWithinLimits(service, membersHeader, names):
		return false, nil
	case state == nil || state.membersHeader != membersHeader && !state.isProvisional:
		state, isChanged = t.setMembers(service, membersHeader), true
	}
	if member == service {
		isChanged = isChanged || state.names != names
		state.names, state.validatedAt = names, time.Now()
	}
	state.responder, state.respondedAt = member, time.Now()
	leader := header.Get(LeaderHeader)
	state.leader = cmp.Or(leader, state.leader)
	if leader != state.preferred && slices.Contains(state.members, leader) && time.Since(state.failedAt[leader]) > failureBackoff {
		state.preferred = leader
	}
	return isChanged, nil
}
