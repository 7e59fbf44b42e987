// Package failover has the scenarios of servers that fail, their leases and their successors.
package failover
