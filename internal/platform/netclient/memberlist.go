package netclient

// GetMembersHeader returns the MembersHeader that the service has last sent, or "".
func (c *Client) GetMembersHeader(service string) string {
	c.members.mutex.Lock()
	defer c.members.mutex.Unlock()
	if state := c.members.services[service]; state != nil && !state.isProvisional {
		return state.membersHeader
	}
	return ""
}
