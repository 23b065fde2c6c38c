package archive

import (
	"context"
	"encoding/json"
	"fmt"
	"time"
)

const (
	recordName = "record"
	// recordFormat rises with a change of Record that an earlier release must not overwrite.
	recordFormat = 1
)

// Record is what a service must know about itself when none of its disks is left.
type Record struct {
	// ServiceID is random, and stays the same through restores. It is empty only in a record that is not stored yet.
	ServiceID string `json:"serviceId"`
	Role      string `json:"role"`
	PublicURL string `json:"publicUrl"`
	// Incarnation rises with each restore.
	Incarnation uint64   `json:"incarnation,omitempty"`
	Members     []string `json:"members,omitempty"`
	// ReservedSeq is at or above every sequence number that the service has published.
	ReservedSeq int64 `json:"reservedSeq,omitempty"`
	Lease       Lease `json:"lease,omitzero"`
	// Sections holds what only one package interprets. See GetSection and SetSection.
	Sections map[string]json.RawMessage `json:"sections,omitempty"`
}

// Lease names the process that runs the service.
type Lease struct {
	Holder    string    `json:"holder"`
	ExpiresAt time.Time `json:"expiresAt"`
}

type storedRecord struct {
	Format int `json:"format"`
	Record
}

// GetSection decodes a section into value, which it leaves unchanged if the section is absent.
func (r *Record) GetSection(name string, value any) error {
	if encoded, exists := r.Sections[name]; exists {
		return json.Unmarshal(encoded, value)
	}
	return nil
}

// SetSection stores value as JSON.
func (r *Record) SetSection(name string, value any) (err error) {
	if r.Sections == nil {
		r.Sections = make(map[string]json.RawMessage)
	}
	r.Sections[name], err = json.Marshal(value)
	return err
}

// ReadRecord returns ErrNotFound for a service that has not registered.
func (a *Archive) ReadRecord(ctx context.Context) (Record, error) {
	encoded, err := a.ReadObject(ctx, recordName)
	if err != nil {
		return Record{}, err
	}
	return a.decodeRecord(encoded)
}

// UpdateRecord changes the record as UpdateObject does, and returns the result. If there is none yet, update gets one
// with only Role and PublicURL.
//
// Two writers that compute the same record both succeed. One that must win alone writes a value of its own, such as a
// Lease.Holder.
func (a *Archive) UpdateRecord(ctx context.Context, update func(*Record) error) (Record, error) {
	var record Record
	_, err := a.UpdateObject(ctx, recordName, func(encoded []byte) (_ []byte, err error) {
		record = Record{Role: a.role, PublicURL: a.publicURL}
		if encoded != nil {
			record, err = a.decodeRecord(encoded)
		}
		if err == nil {
			err = update(&record)
		}
		if err != nil {
			return nil, err
		}
		return json.Marshal(storedRecord{Format: recordFormat, Record: record})
	})
	if err != nil {
		return Record{}, err
	}
	return record, nil
}

func (a *Archive) decodeRecord(encoded []byte) (Record, error) {
	var stored storedRecord
	err := json.Unmarshal(encoded, &stored)
	switch {
	case err != nil:
	case stored.Format != recordFormat:
		err = fmt.Errorf("it has format %d, and this release reads format %d", stored.Format, recordFormat)
	case stored.Role != a.role || stored.PublicURL != a.publicURL:
		err = fmt.Errorf("it belongs to the %s at %s", stored.Role, stored.PublicURL)
	default:
		return stored.Record, nil
	}
	return Record{}, a.describeError(recordName, fmt.Errorf("%w: %w", ErrDamaged, err))
}
