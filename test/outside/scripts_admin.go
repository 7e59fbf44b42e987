package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/admin"
)

// A program creates and deletes tenants in turn, and insists that each change is the first of its kind. So a retry that took
// effect twice, or was given the outcome of a neighbour in its entry, shows as a refusal or as a false status.
func programChurns(c *cluster) {
	var options []admin.Option
	if c.TLS {
		options = append(options, admin.WithCertificates(c.certificates(nil)))
	}
	program := must(admin.New(strings.Split(addresses(c.members), ","), options...))
	defer program.Close()
	var churning sync.WaitGroup
	var over atomic.Bool
	for tenant := uint64(kept); tenant < kept+keptSize-1; tenant++ {
		churning.Go(func() {
			for exists := true; !over.Load() && c.toggle(program, tenant, exists); exists = !exists {
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	for _, f := range faults {
		end := f.begin(c, c.store()[:1])
		sleep(1.5)
		end()
		c.recuperate()
	}
	over.Store(true)
	churning.Wait()
}

// toggle deletes a tenant if it exists, or else creates it, and records that as a command.
func (c *cluster) toggle(program *admin.Client, tenant uint64, exists bool) (confirmed bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	order := map[bool]command{true: remove(tenant), false: create(tenant, firstYard)}[exists]
	order.sent = c.now()
	var changed []tso.TenantID
	var failure error
	if exists {
		done, err := program.DeleteTenants(ctx, admin.DeleteOptions{MustExist: true}, tso.TenantID(tenant))
		changed, order.bound, failure = done.Deleted, uint64(done.Bound), err
	} else {
		done, err := program.CreateTenants(ctx, admin.CreateOptions{Group: firstYard, MustBeNew: true, Force: true}, tso.TenantID(tenant))
		changed, failure = done.Created, err
	}
	order.done, order.confirmed = c.now(), failure == nil
	c.expect(changesOnce, failure == nil && fmt.Sprint(changed) == fmt.Sprint([]uint64{tenant}), "%v changed %v: %v", order.args, changed, failure)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.commands = append(c.commands, order)
	return order.confirmed
}
