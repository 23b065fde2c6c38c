// Package hostpolicy defines what an operator allows a host: bans and quotas. It does no I/O and takes no lock.
package hostpolicy
