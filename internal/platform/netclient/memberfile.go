package netclient

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/durable"
)

// A service can change its member list in every response, so changes beyond a burst are written together, later.
const (
	saveBurst    = 16
	saveInterval = 5 * time.Second
)

// loadMemberTable reads the file at path, which maps each service to its members and, after a newline, its names.
// The table is a cache that the next response of each service refills, so a missing or damaged file is empty.
func loadMemberTable(fs vfs.FS, path string) *memberTable {
	table := &memberTable{fs: fs, path: path, services: make(map[string]*replicatedService), saveLimiter: rate.NewLimiter(rate.Every(saveInterval), saveBurst)}
	var entries map[string]string
	if content, err := durable.ReadFile(cmp.Or(fs, vfs.Default), path); err == nil && json.Unmarshal(content, &entries) == nil {
		for service, entry := range entries {
			table.addEntry(service, entry)
		}
	}
	return table
}

// addEntry takes a result of formatEntry, unless the service's members are known. It requires mutex.
func (t *memberTable) addEntry(service, entry string) {
	if members, names, _ := strings.Cut(entry, "\n"); t.services[service] == nil && isWithinLimits(service, members, names) {
		t.setMembers(service, members).names = names
	}
}

func (s *replicatedService) formatEntry() string { return strings.Join(s.listed, ",") + "\n" + s.names }

// ExportMembers returns what each of services has said about its members, in an opaque form for ImportMembers.
func (c *Client) ExportMembers(services []string) map[string]string {
	c.members.mutex.Lock()
	defer c.members.mutex.Unlock()
	entries := make(map[string]string)
	for _, service := range services {
		if state := c.members.services[service]; state != nil && !state.isProvisional {
			entries[service] = state.formatEntry()
		}
	}
	return entries
}

// ImportMembers trusts entries like the client's own file. It changes no service whose members are known.
func (c *Client) ImportMembers(entries map[string]string) {
	c.members.mutex.Lock()
	for service, entry := range entries {
		c.members.addEntry(service, entry)
	}
	c.members.mutex.Unlock()
	if len(entries) > 0 {
		c.members.requestSave()
	}
}

// requestSave writes the table now, or within saveInterval. The caller must not hold mutex.
func (t *memberTable) requestSave() {
	if t.path == "" {
		return
	}
	if t.saveLimiter.Allow() {
		t.save()
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.saveTimer == nil {
		t.saveTimer = time.AfterFunc(saveInterval, t.flush)
	}
}

// flush completes a delayed save.
func (t *memberTable) flush() {
	t.mutex.Lock()
	timer := t.saveTimer
	t.saveTimer = nil
	t.mutex.Unlock()
	if timer != nil {
		timer.Stop()
		t.save()
	}
}

func (t *memberTable) save() {
	t.saveMutex.Lock()
	defer t.saveMutex.Unlock()
	t.mutex.Lock()
	entries := make(map[string]string, len(t.services))
	for service, state := range t.services {
		if !state.isProvisional {
			entries[service] = state.formatEntry()
		}
	}
	t.mutex.Unlock()
	content, _ := json.Marshal(entries)
	if t.fs != nil {
		_ = durable.WriteFile(t.fs, t.path, content) // See loadMemberTable.
		return
	}
	_ = renameio.WriteFile(t.path, content, 0o600) // Several commands may write it at once.
}
