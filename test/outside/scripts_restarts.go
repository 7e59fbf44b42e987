package main

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ledgerline/tso"
)

// These scripts are about what a member keeps on its disk for a bad day: room, and the secrets of tickets.

// Others fill every member's volume. Unlike in disk-full, that excuses nothing.
func volumesFill(c *cluster) {
	shrinkVolumes("16m", c.members...)
	for round, fail := range []func(){
		func() { c.kill(c.primary()) },
		func() { c.restart(c.store()[0], c.primary()) },
		func() { c.blackout(c.nodes()...) },
		func() { c.kill(c.store()[0], c.primary()) },
	} {
		c.note("others fill the volumes of", c.members, func(*machine) {})
		addBallast(c.members...)
		fail()
		saved := until(promisedWait, func() bool { return c.try(limit(kept, round)) })
		c.expect(keepsRoom, saved, "no command is confirmed while the volumes are full")
		sleep(3)
	}
	sleep(8)
}

// Every server registers after a member's last save, and then a minority of the others dies, so that no request is confirmed
// without that member. Its disk hangs in the first round. In the second it starts on one that is read-only.
func unsavingMemberIsNeeded(c *cluster) {
	c.insist(words("balancer pause")) // No transfer could end while half of the members save nothing.
	ask := (&load{loadConfig: loadConfig{Store: strings.Split(addresses(c.members), ","), Certificates: c.certificates(nil)}}).goClient(context.Background())
	for _, readOnly := range []bool{false, true} {
		store := c.store()
		needed, lost := store[1], store[2:][:c.minority()]
		if readOnly {
			c.kill(needed)
			c.note("make read-only the disk of", store[1:2], func(m *machine) { m.cannotSave = true })
			check(syscall.Mount("", needed.disk(), "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
			c.boot(needed)
		} else {
			c.slowDisks(time.Hour, needed)
		}
		c.restart(c.servers...)
		c.await(promisedWait, c.servers...)
		p := c.runAhead()
		end := c.cut([]*machine{p, needed}, except(c.members, needed))
		c.outlast(p)
		end()
		sleep(2)
		c.powerOff(lost...)
		for range 4 {
			ctx, cancel := context.WithTimeout(context.Background(), promisedWait)
			one := call{Tenant: busyTenant, Count: 1}
			ask(ctx, &one)
			cancel()
			c.expect(grantsUnsaved, one.Outcome == issued, "a call that needs %s was %s: %s", needed.name, one.Outcome, one.Note)
			sleep(0.5)
		}
		check(syscall.Mount("", needed.disk(), "", syscall.MS_REMOUNT, ""))
		c.mendDisks(needed)
		c.boot(lost...)
		c.recuperate()
	}
}

// shyClients returns Go clients that have been served, and from then on fail every handshake.
func (c *cluster) shyClients(count int) (clients []*tso.Client) {
	var shy atomic.Bool
	defer shy.Store(true)
	own := clientTLS(c.certificates(c.clients[0]))
	config := &tls.Config{RootCAs: own.RootCAs, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		if shy.Load() {
			return nil, errors.New("this client makes no more handshakes")
		}
		return &own.Certificates[0], nil
	}}
	for range count {
		clients = append(clients, must(tso.Dial(context.Background(), strings.Split(addresses(c.members), ","), tso.WithTLS(config))))
	}
	c.expectServed(clients)
	return clients
}

func (c *cluster) expectServed(clients []*tso.Client) {
	ctx, cancel := context.WithTimeout(context.Background(), promisedWait)
	defer cancel()
	var calling sync.WaitGroup
	for _, client := range clients {
		calling.Go(func() {
			_, err := client.Next(ctx, busyTenant)
			c.expect(ticketsLast, err == nil, "a client was not served: %v", err)
		})
	}
	calling.Wait()
}

// Only one member keeps its secrets. Half of the clients call while the cluster starts, and the rest afterwards.
func ticketsOutlast(c *cluster) {
	clients := c.shyClients(60)
	c.powerOff(c.nodes()...)
	for _, i := range c.random.Perm(len(c.members))[1:] {
		check(os.Remove(c.members[i].data() + "/secrets"))
	}
	sleep(8) // The clients' revocation checks grow too old to count.
	c.boot(c.nodes()...)
	c.expectServed(clients[:len(clients)/2])
	c.expectServed(clients)
	for _, client := range clients {
		client.Close()
	}

	// An old file of secrets must not let a revoked client back in.
	reverted := c.store()[1]
	disk := c.copyDisk(reverted)
	require(c.revoke(c.clients[2]) && c.revoke(c.primary()), "a key was not revoked")
	sleep(2)
	c.kill(c.members...)
	c.putDisk(reverted, disk)
	c.blackout(c.nodes()...)
	hold()
}

// Every member loses power and its secrets, so every client needs a new ticket. After 20 s only a bare majority returns,
// without the leader. The servers stay up.
func (c *cluster) loseSecrets(onceOff func()) {
	sleep(4)
	dead := c.store()[:c.minority()]
	c.powerOff(c.members...)
	onceOff()
	for _, m := range c.members {
		check(os.Remove(m.data() + "/secrets"))
	}
	sleep(20)
	c.boot(except(c.members, dead...)...)
	sleep(14)
}

func secretsAreLostWithoutUDP(c *cluster) {
	c.blockUDP(c.clients, c.members)
	c.loseSecrets(func() {})
}

func secretsAreLostOnSlowLinks(c *cluster) {
	c.loseSecrets(func() {
		toClients := each(c.clients, func(m *machine) string { return "to " + m.ip })
		c.delay(toClients, func([]byte) time.Duration { return 20*time.Millisecond + rand.N(130*time.Millisecond) }, false)
	})
}
