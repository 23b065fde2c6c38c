package netclient

// AllowsPrivateNetwork reports whether the guard is disabled, which marks a development network.
func (c *Client) AllowsPrivateNetwork() bool { return c.allowPrivateNetwork }
