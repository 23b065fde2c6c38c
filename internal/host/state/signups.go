package state

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
)

// SignupAddressRetention is how long the host keeps the address from which an account was created.
const SignupAddressRetention = 30 * 24 * time.Hour

// Signup says how an account came to this host. It is zero for an account from before Format5.
type Signup struct {
	CreatedAt  time.Time `json:"createdAt,omitzero"`
	InviteCode string    `json:"inviteCode,omitempty"`
	// Address is an IPv4 address or an IPv6 /64 prefix.
	Address string `json:"signupAddress,omitempty"`
}

// A row is the time in Unix microseconds, the address, a space and the invite code.
const signupTimeBytes = 8

// SignupKey returns the key of an account's Signup.
func SignupKey(did ids.DID) []byte { return buildTextKey(tableSignup, did) }

// SetSignup stores the Signup of did.
func (c *Command) SetSignup(did ids.DID, signup Signup) {
	c.Set(SignupKey(did), append(binary.BigEndian.AppendUint64(nil, uint64(signup.CreatedAt.UnixMicro())), signup.Address+" "+signup.InviteCode...))
}

func decodeSignup(row []byte) Signup {
	if row == nil {
		return Signup{}
	}
	address, inviteCode, _ := bytes.Cut(row[signupTimeBytes:], []byte(" "))
	return Signup{CreatedAt: time.UnixMicro(int64(binary.BigEndian.Uint64(row))).UTC(), InviteCode: string(inviteCode), Address: string(address)}
}

// ReadSignup returns the zero value for an account that has no row.
func (s *Store) ReadSignup(did ids.DID) (Signup, error) {
	row, err := s.ReadRow(SignupKey(did))
	return decodeSignup(row), err
}

// ScanSignups calls visit, as store.Scan does, for each account that has a Signup and whose DID sorts above after.
func (s *Store) ScanSignups(after string, visit func(ids.DID, Signup) error) error {
	return s.scanByDID(tableSignup, after, func(did ids.DID, row []byte) error { return visit(did, decodeSignup(row)) })
}

// ScanAccounts is ScanSignups for every account, deleted ones included.
func (s *Store) ScanAccounts(after string, visit func(ids.DID) error) error {
	return s.scanByDID(tableAccount, after, func(did ids.DID, _ []byte) error { return visit(did) })
}

func (s *Store) scanByDID(table byte, after string, visit func(did ids.DID, row []byte) error) error {
	bounds := store.PrefixBounds([]byte{table})
	bounds.LowerBound = append(buildTextKey(table, after), 0)
	return store.Scan(s.Group.Reader(), bounds, func(key, row []byte) error { return visit(ids.DID(key[1:]), row) })
}

// EraseSignupAddresses removes those that are older than SignupAddressRetention. It must run on the leader.
func (s *Store) EraseSignupAddresses(ctx context.Context, now time.Time) error {
	cleanup := cleanupBatch{store: s}
	err := s.scanByDID(tableSignup, "", func(did ids.DID, row []byte) error {
		if signup := decodeSignup(row); signup.Address != "" && now.Sub(signup.CreatedAt) > SignupAddressRetention {
			signup.Address = ""
			cleanup.Require(SignupKey(did), slices.Clone(row))
			cleanup.SetSignup(did, signup)
		}
		return cleanup.flushIfFull(ctx)
	})
	if err != nil {
		return err
	}
	return cleanup.flush(ctx)
}
