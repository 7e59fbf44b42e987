package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
)

// A server that has said nothing may still have files that stand against an init or a restore. So a store with no groups asks
// every server that it hears of, and takes neither command until each has answered in full or has been overruled. It does not
// matter why an answer is missing, or whether the server still runs. spec/unread.pml models this.

// filesWait is how long a command waits for an answer, before it is refused with advice.
const filesWait = 5 * time.Second

const (
	hasNotAnswered = "it has not answered"
	saysTooMuch    = "it remembers more than a server can"
)

// reading is how far a member has got with one server's files.
type reading struct {
	of      ids.Incarnation // The last to be heard of, or zero if the server has not renewed here.
	since   clock.Instant   // When that was. Zero if the server has only been overruled.
	query   uint64          // The answer repeats it. An earlier answer may be of an earlier process.
	done    bool
	trouble string // What the answer lacks.
	loads   int    // See noteLoadOfOlderServer.
}

func (r *reading) isOpen() bool { return r.since != 0 && !r.done }

// expectFiles notes an incarnation that has renewed. A new process may have other files than the last one at its address.
func (m *Member) expectFiles(c *contact) {
	server := m.recollectorAt(c.Address)
	if server == nil {
		return
	}
	if !c.filesExpected {
		c.filesExpected = true
		m.beginReading(c.Address, c.Incarnation)
	}
	if c.Resting(m.now) && m.isOlderServer(c.Address, server) { // It rests in such a store only if it has no file.
		server.reading.done = true
	}
}

// expectFilesAt notes a server that has not renewed here. It may have stopped before this member started, or still run in another
// cluster. To overrule the second kind as a witness leaves its files in force.
func (m *Member) expectFilesAt(address ids.Address) {
	if server := m.recollectorAt(address); server != nil && server.reading.since == 0 {
		m.beginReading(address, 0)
	}
}

func (m *Member) beginReading(server ids.Address, of ids.Incarnation) {
	m.recollections.servers[server].reading = reading{of: of, since: m.now, query: uint64(m.now) ^ uint64(of) | 1}
	m.askForFiles(server)
}

func (m *Member) askForFiles(server ids.Address) {
	if m.catalog.Cluster != 0 && m.Serving() { // A member that is catching up may only lack the groups.
		m.replica.Send(server, &msg.Message{FilesQuery: m.recollections.servers[server].reading.query})
	}
}

// tickFiles repeats the questions that are open, and drops the answers once the store has groups.
func (m *Member) tickFiles() {
	if len(m.catalog.Groups) > 0 {
		m.recollections = recollections{}
		return
	}
	if !m.recollections.ticked.TryReset(msg.RecollectionInterval, m.now) {
		return
	}
	for _, s := range m.catalog.ServersWhere(nil) {
		m.expectFilesAt(s.Address)
	}
	var unregistered []ids.Address
	for _, address := range slices.Sorted(maps.Keys(m.recollections.servers)) {
		server := m.recollections.servers[address]
		if server.reading.isOpen() {
			m.askForFiles(address)
		}
		if server.reading.since != 0 && m.catalog.Servers[address] == nil {
			unregistered = append(unregistered, address)
		}
	}
	m.tellMembersOf(unregistered)
	m.revokeRecollectedKeys()
}

// tellMembersOf passes on servers that are on no disk. Any member may come to lead, and one that restarts forgets them.
func (m *Member) tellMembersOf(servers []ids.Address) {
	if len(servers) == 0 || m.catalog.Version < version.AskedFiles {
		return
	}
	for _, p := range m.peers.Members {
		if p != m.peers.Self {
			m.replica.Send(p.Address, &msg.Message{HaveFiles: servers})
		}
	}
}

func (m *Member) handleFiles(from ids.Address, files *msg.Files) {
	server := m.recollectorAt(from)
	if server == nil {
		return
	}
	whole := m.addRecollectedKeys(from, server, files.RevokedKeys)
	for _, r := range files.Recollections {
		whole = m.addRecollection(server, r) && whole
	}
	r := &server.reading
	if files.Query != r.query {
		return
	}
	r.done, r.trouble = true, files.Trouble[:min(len(files.Trouble), msg.MaxTroubleBytes)]
	if !whole {
		r.trouble = saysTooMuch
	}
}

// A server of release 0.4.0 answers no question. It keeps sending each of its files in a message of its own, and never says that
// it has none. So its files count as read once other messages have shown that the same link works.

func (m *Member) handleRecollection(from ids.Address, r *msg.Recollection) {
	if r.Abridged {
		return
	}
	server := m.recollectorAt(from)
	if server == nil {
		return
	}
	if !m.addRecollection(server, *r) || !m.addRecollectedKeys(from, server, r.RevokedKeys) {
		server.reading.trouble = saysTooMuch
	}
	if server.reading.of == 0 { // It sends no load here. It sends all its files at once.
		server.reading.since, server.reading.done = cmp.Or(server.reading.since, m.now), true
	}
}

// noteLoadOfOlderServer takes in a report of load. Between two of those, a server has sent all its files several times.
func (m *Member) noteLoadOfOlderServer(address ids.Address) {
	if server := m.recollections.servers[address]; server != nil && m.isOlderServer(address, server) {
		server.reading.loads++
		server.reading.done = server.reading.done || server.reading.loads >= 2
	}
}

func (m *Member) isOlderServer(address ids.Address, server *recollector) bool {
	s := m.catalog.Incarnation(address, server.reading.of)
	return s != nil && s.Build.Newest < version.AskedFiles
}

// unreadFiles returns the servers whose files may say more than this member knows, and why.
func (m *Member) unreadFiles() map[ids.Address]string {
	if len(m.catalog.Groups) > 0 {
		return nil
	}
	unread := map[ids.Address]string{}
	for address := range m.catalog.Servers { // This member may have yet to ask. What others have read is only in their memory.
		if server := m.recollections.servers[address]; server == nil || server.reading.since == 0 && server.counts(m.now) {
			unread[address] = hasNotAnswered
		}
	}
	for address, server := range m.recollections.servers {
		switch r := &server.reading; {
		case !server.counts(m.now):
		case r.trouble != "":
			unread[address] = r.trouble
		case r.isOpen():
			unread[address] = hasNotAnswered
		}
	}
	return unread
}

// awaitFiles holds up an init or a restore while any server's files are unread.
func (m *Member) awaitFiles(op catalog.Operation) *catalog.Error {
	unread := m.unreadFiles()
	//plant:unread-files-pass cond = true
	if len(unread) == 0 || !m.Leading() {
		return nil
	}
	refusal := &catalog.Error{Busy: true}
	var addresses, reasons []string
	for _, address := range slices.Sorted(maps.Keys(unread)) {
		addresses, reasons = append(addresses, string(address)), append(reasons, fmt.Sprintf("%s (%s)", address, unread[address]))
		if server := m.recollections.servers[address]; server != nil && server.reading.since != 0 {
			refusal.Busy = refusal.Busy && server.reading.trouble == "" && server.reading.since.Within(filesWait, m.now)
		}
	}
	refusal.Problem = "this store is new, and has not read the files of " + report.Abridge(reasons)
	refusal.Next = "they may show that an earlier cluster's timestamps were ahead"
	if op.Kind == catalog.Init {
		refusal.Next += ", and " + report.InitGoesBack
	}
	refusal.Next += ". Have those servers run this release, with files that they can read, and TCP open to every member. " +
		"Or do without those files: run `tso member overrule --files " + strings.Join(addresses, " ") + "`"
	return refusal
}
