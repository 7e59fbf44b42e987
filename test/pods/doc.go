// Package pods tests a cluster as Kubernetes would run it: processes are known by name, get a new IP at each start,
// and share a DNS cache that is out of date. Each test has a network of its own, so it needs Linux, but no root.
package pods
