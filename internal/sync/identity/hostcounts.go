package identity

// CountAccountsByHost returns, for each of Hosts, the number of identities that name it.
func (m *Replica) CountAccountsByHost() map[string]int64 {
	return m.database.hosts.countAccounts()
}
