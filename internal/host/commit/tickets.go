package commit

import (
	"context"
	"fmt"
	"math"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/replication"
)

const (
	// minReservingRefusals is how often a request is refused as overtaken before a further refusal reserves its account.
	minReservingRefusals = 2
	// reservationTimeout ends the reservation of a request that is not sent again.
	reservationTimeout = time.Second
	// maxReservationExtension bounds one ExtendReservation.
	maxReservationExtension = 30 * time.Second
	ticketFormat            = "%d.%d.%d.%d"
)

// Ticket holds the readings of the leader's logical clock at which a request was refused as overtaken. Unlike a seq, that
// clock also orders writes that change nothing. The zero value belongs to a first attempt.
type Ticket struct {
	issuerID int64 // Identifies the process and its term.
	// firstTime follows the sending of the request, and latestTime precedes the last check of its client.
	firstTime, latestTime int64
	refusalCount          int
}

// ParseTicket returns the zero Ticket unless text is a result of String.
func ParseTicket(text string) Ticket {
	if text == "" {
		return Ticket{}
	}
	var t Ticket
	if _, err := fmt.Sscanf(text, ticketFormat, &t.issuerID, &t.firstTime, &t.latestTime, &t.refusalCount); err != nil {
		return Ticket{}
	}
	return t
}

func (t Ticket) String() string {
	return fmt.Sprintf(ticketFormat, t.issuerID, t.firstTime, t.latestTime, t.refusalCount)
}

// IssueTicket returns the Ticket for the next attempt of a request whose attempt with previous was overtaken.
func (c *Committer) IssueTicket(previous Ticket) Ticket {
	issuerID, now := c.getIssuerID(), c.changedPaths.advanceClock()
	return Ticket{issuerID: issuerID, firstTime: min(now, c.getFirstTime(previous)), latestTime: now, refusalCount: previous.refusalCount + 1}
}

func (c *Committer) getIssuerID() int64 { return c.instanceID ^ c.store.GetTermID() }

func (c *Committer) isTicketValid(t Ticket) bool {
	return t.refusalCount > 0 && t.issuerID == c.getIssuerID()
}

// getFirstTime returns math.MaxInt64 for a request that this leader has not refused.
func (c *Committer) getFirstTime(t Ticket) int64 {
	if c.isTicketValid(t) {
		return t.firstTime
	}
	return math.MaxInt64
}

// reservation holds an account's later requests until one that was repeatedly overtaken has run. Without it, a session
// could prevent its own revocation, or a takedown, by changing the account continuously.
type reservation struct {
	firstTime int64
	ctx       context.Context
	cancel    context.CancelFunc
	expiry    *time.Timer // Calls cancel.
}

// reserveAccount is called for an overtaken request. The earliest such request has priority.
func (c *Committer) reserveAccount(p *pipeline, ticket Ticket) {
	if ticket.refusalCount < minReservingRefusals || !c.isTicketValid(ticket) {
		return
	}
	own := &reservation{firstTime: ticket.firstTime}
	own.ctx, own.cancel = context.WithCancel(context.Background())
	own.expiry = time.AfterFunc(reservationTimeout, own.cancel)
	for {
		current := p.reservation.Load()
		if current != nil && current.ctx.Err() == nil && current.firstTime <= own.firstTime {
			own.cancel()
			return
		}
		if p.reservation.CompareAndSwap(current, own) {
			if current != nil {
				current.cancel()
			}
			return
		}
	}
}

// ExtendReservation keeps the reservation of ticket, if it has one, from expiring until resume is called. Meanwhile the
// caller must not wait for a lock or a budget that a request can hold while it waits for the reservation.
func (c *Committer) ExtendReservation(did ids.DID, ticket Ticket) (resume func()) {
	if !c.isTicketValid(ticket) {
		return func() {}
	}
	p := c.cache.acquire(did)
	current := p.reservation.Load()
	if current == nil || current.firstTime != ticket.firstTime {
		c.cache.release(p)
		return func() {}
	}
	current.expiry.Reset(maxReservationExtension)
	return func() {
		current.expiry.Reset(reservationTimeout)
		c.cache.release(p)
	}
}

// RunWithTicket calls attempt once no request that is earlier than ticket has reserved the account. Unless attempt is
// overtaken, it then ends the reservation of ticket.
func (c *Committer) RunWithTicket(did ids.DID, ticket Ticket, attempt func() error) error {
	p := c.cache.acquire(did)
	defer c.cache.release(p)
	c.waitForReservation(p, ticket)
	err := attempt()
	if !replication.IsOvertaken(err) {
		c.releaseReservation(p, ticket)
	}
	return err
}

// IsReserved reports whether a request that is earlier than ticket has reserved the account.
func (c *Committer) IsReserved(did ids.DID, ticket Ticket) bool {
	p := c.cache.acquire(did)
	defer c.cache.release(p)
	current := p.reservation.Load()
	return current != nil && current.ctx.Err() == nil && current.firstTime < c.getFirstTime(ticket)
}

// waitForReservation returns once no request that is earlier than ticket has reserved the account.
func (c *Committer) waitForReservation(p *pipeline, ticket Ticket) {
	current := p.reservation.Load()
	if current == nil {
		return
	}
	firstTime := min(c.getFirstTime(ticket), c.changedPaths.advanceClock())
	for ; current != nil && current.firstTime < firstTime; current = p.reservation.Load() {
		<-current.ctx.Done()
		p.reservation.CompareAndSwap(current, nil)
	}
}

// releaseReservation ends the reservation of ticket, if it has one.
func (c *Committer) releaseReservation(p *pipeline, ticket Ticket) {
	if current := p.reservation.Load(); current != nil && current.firstTime == c.getFirstTime(ticket) {
		current.cancel()
	}
}
