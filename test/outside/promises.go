package main

import (
	"strings"
	"time"
)

// The numbers are those of PROMISES.md.
const (
	noDuplicate    = "1"
	inOrder        = "2"
	noGuess        = "3"
	goWait         = "4a"
	agentWait      = "4b"
	shortWait      = "4c"
	longWait       = "4d"
	pdWait         = "4e"
	manyPrimaries  = "5"
	stalledPrimary = "6"
	mergeFailover  = "7"
	threeServers   = "8"
	staysDone      = "9"
	catchesUp      = "10"
	noCrash        = "11"
	unknownIsTrue  = "12"
	advanced       = "13"
	deleteBound    = "14"
	anyClocks      = "15"
	oneWrongClock  = "16"
	notFarAhead    = "17"
	nearRealTime   = "18"
	restores       = "19"
	membersChange  = "20"
	strictIsSafe   = "21"
	revocation     = "22"
	withoutUDP     = "23"
	rollingRestart = "24"
	forwarded      = "25"
	staysWithStore = "31"

	upgrades         = "34"
	haltsGoneBack    = "58"
	serverRemembers  = "59"
	fileIsOptional   = "60"
	vacantSeat       = "61"
	replaces         = "62"
	plannedShift     = "63"
	truthful         = "64"
	haltsPredecessor = "65"
	restoresAdvances = "66"
	readersAreFree   = "67"
	oneBadDisk       = "68"
	oneCopiedMember  = "69"
	fastClocks       = "70"
	leadIsBounded    = "71"
	noLag            = "72"
	namesCluster     = "73"
	anyProcess       = "74"
	safeSocket       = "75"
	withoutTCP       = "76"
	needsAMember     = "77"
	waitsEnd         = "78"
	carefulCallers   = "79"

	framesAreTrue  = "94"
	agentIsFair    = "95"
	asyncIsOrdered = "96"
	changesOnce    = "99"
	compactsSafely = "101"
	bearsLoss      = "105"
	gathersRounds  = "106"
	thinLinkWorks  = "110"
	startsAbove    = "122"
	failoverShift  = "123"
	minIsTrue      = "124"
	maxIsTrue      = "125"
	slowIsReplaced = "126"
	followsClients = "127"
	keepsRoom      = "128"
	ticketsLast    = "129"
	grantsUnsaved  = "130"

	refusesReplaced = "150"
	restoreIsHeld   = "151"
	markIsSaved     = "152"

	sickIsReplaced = "170"

	transfersAreSafe = "180"
	travelWait       = "181"
	noNamesake       = "182"

	aboveIsAbove   = "183"
	aheadIsTrue    = "184"
	recentIsRecent = "185"
	safeIsSafe     = "186"
	receivedIsSafe = "187"
	agentManages   = "188"
	followsRestore = "189"
)

var promises = []struct{ number, text string }{
	{noDuplicate, "No duplicate"},
	{inOrder, "No step back"},
	{noGuess, "Only timestamps, redirects and retryable refusals"},
	{goWait, "Served within 10 s: the Go client"},
	{agentWait, "Served within 10 s: through an agent"},
	{shortWait, "Served within 10 s: HTTP and gRPC, timeout 1 s"},
	{longWait, "Served within 10 s: HTTP and gRPC, timeout 3 s"},
	{pdWait, "Served within 10 s: TiKV's client"},
	{manyPrimaries, "A server with 120 primaries dies"},
	{stalledPrimary, "A primary stalls for 4 s"},
	{mergeFailover, "A merge into a group that is failing over"},
	{threeServers, "Each group has a primary and two standbys"},
	{staysDone, "What was confirmed stays done"},
	{catchesUp, "An old, empty or damaged disk catches up first"},
	{noCrash, "No crash and no hang"},
	{unknownIsTrue, `"Unknown tenant" is true`},
	{advanced, "Timestamps exceed a confirmed advance"},
	{deleteBound, "No timestamp exceeds a delete's bound"},
	{anyClocks, "No step back, though clocks freeze or run slow"},
	{oneWrongClock, "One wrong wall clock drags nothing along"},
	{notFarAhead, "Never over 7.5 s ahead"},
	{nearRealTime, "Within 1 s of real time, 15 s after a jump"},
	{restores, "A restore keeps the backup's commands, and the order"},
	{membersChange, "The promises hold through changes of members"},
	{strictIsSafe, "--strict is safe from old disks"},
	{revocation, "A revoked key is refused within 10 s, for good"},
	{withoutUDP, "UDP may be blocked anywhere"},
	{rollingRestart, "A rolling restart is clean"},
	{forwarded, "A very busy tenant is forwarded"},
	{staysWithStore, "No Go client or agent goes over to a second store"},
	{upgrades, "A released build rolls forward, and back"},
	{haltsGoneBack, "Running servers stop a store that has gone back"},
	{serverRemembers, "So do servers that have restarted"},
	{fileIsOptional, "A server serves without its file"},
	{vacantSeat, "Three or five members have a vacant seat"},
	{replaces, "Members are replaced, and added or removed in pairs"},
	{plannedShift, "A planned change shifts time by 50 ms at most"},
	{truthful, "Create and delete tell the truth"},
	{haltsPredecessor, "A restored cluster halts its predecessor"},
	{restoresAdvances, "A restore covers later advances, twice over"},
	{readersAreFree, "A crowd of readers costs no call 50 ms"},
	{oneBadDisk, "One damaged or lying disk loses nothing"},
	{oneCopiedMember, "One restored or doubled member breaks nothing"},
	{fastClocks, "Monotonic clocks may jump or race"},
	{leadIsBounded, "Leads of 0.3 s, 3 s and 5 s at most"},
	{noLag, "Never a second behind while the store can save"},
	{namesCluster, "No other cluster answers a caller that names its own"},
	{anyProcess, "Any server or member answers for any tenant"},
	{safeSocket, "The agent refuses an unsafe directory"},
	{withoutTCP, "TCP may be blocked, for Go clients and agents"},
	{needsAMember, "Under TLS, no value after 7 s without a member"},
	{waitsEnd, "Standing in and overruling end a store's wait"},
	{carefulCallers, "Served within 10 s: timeout 3 s, silent members last"},
	{framesAreTrue, "The agent answers each frame once, and truly"},
	{agentIsFair, "A faulty caller keeps no other from its agent"},
	{asyncIsOrdered, "An async call is ordered as of its asking"},
	{changesOnce, "A program's change takes effect once"},
	{compactsSafely, "A power cut during a compaction loses nothing"},
	{bearsLoss, "A client is in time though half its packets are lost"},
	{gathersRounds, "Gathered rounds are safe, though gatherers fail"},
	{thinLinkWorks, "A member or a server catches up over a thin link"},
	{startsAbove, "A successor starts above all that was taken"},
	{failoverShift, "A failover shifts time by 50 ms at most"},
	{minIsTrue, "No later call gets the bounds' minimum or less"},
	{maxIsTrue, "No earlier call got more than their maximum"},
	{slowIsReplaced, "A primary with a slow link is replaced"},
	{followsClients, "Primaries follow their clients"},
	{keepsRoom, "A volume that others fill fails no save"},
	{ticketsLast, "Tickets outlast a restart"},
	{grantsUnsaved, "A member that cannot save still grants"},
	{refusesReplaced, "Servers refuse a cluster that a restore replaced"},
	{restoreIsHeld, "A restore waits while the old cluster may run"},
	{markIsSaved, "Most servers have saved a confirmed command's mark"},
	{sickIsReplaced, "A server that keeps stalling loses its groups, and is named"},
	{transfersAreSafe, "The promises hold while tenants move between cells"},
	{travelWait, "Served within 10 s: a tenant that moves between cells"},
	{noNamesake, "No caller of two cells is served an ID that both have"},
	{aboveIsAbove, "NextAbove gives a timestamp above its value"},
	{aheadIsTrue, "It refuses only what would outlast its deadline"},
	{recentIsRecent, "Recent is no older than was asked"},
	{safeIsSafe, "No later call gets what was called safe, or less"},
	{receivedIsSafe, "What the tenant has received is called safe"},
	{agentManages, "An agent's changes of tenants take effect, once"},
	{followsRestore, "Running Go clients and agents follow a restore"},
}

const (
	promisedWait = 10 * time.Second
	starved      = time.Second // A run is invalid if its load began a call this late.
)

// These kinds of caller have promises of their own.
const byFrames, byAsync = "agent-frames", "go-async"

// waitsForValue begins the kind of a NextAbove whose value may be yet to come. No promise limits its wait.
const waitsForValue = "waiting-"

// waitPromise returns the promise by which a kind of caller's waits are judged. A probe does not try to be served.
func waitPromise(kind string) string {
	switch {
	case strings.HasPrefix(kind, "go"):
		return goWait
	case strings.HasPrefix(kind, "agent"):
		return agentWait
	case strings.HasSuffix(kind, "-1s"):
		return shortWait
	case strings.HasSuffix(kind, "-3s"):
		return longWait
	case kind == "pd":
		return pdWait
	}
	return ""
}

// usesGoClient reports whether a kind of caller is the Go client, or an agent's.
func usesGoClient(kind string) bool {
	return waitPromise(kind) == goWait || waitPromise(kind) == agentWait
}

// A verdict has a tally for each promise that was put to the test.
type verdict map[string]*tally

type tally struct {
	Checks, Breaches int
	Examples         []string `json:",omitempty"`
}

func (v verdict) count(promise string, held bool, describe func() string) {
	if v[promise] == nil {
		v[promise] = &tally{}
	}
	t := v[promise]
	t.Checks++
	if !held {
		t.Breaches++
		if len(t.Examples) < 5 {
			t.Examples = append(t.Examples, describe())
		}
	}
}

func (v verdict) breaches(promise string) int {
	if v[promise] == nil {
		return 0
	}
	return v[promise].Breaches
}
