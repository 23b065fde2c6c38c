package identity

// CountAccountsByHost returns, for each of Hosts, the number of identities that name it.
func (m *Mirror) CountAccountsByHost() map[string]int64 {
	table := m.database.hosts
	table.mutex.Lock()
	defer table.mutex.Unlock()
	counts := make(map[string]int64)
	for id, url := range *table.urls.Load() {
		if table.accountCounts[id] > 0 {
			counts[url] = table.accountCounts[id]
		}
	}
	return counts
}
