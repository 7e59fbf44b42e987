package detector

import (
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/placement"
	"github.com/ledgerline/tso/internal/core/store/health"
)

const (
	// behindLimit is how long a server's view may lag the catalog, beyond the server's distance. A lagging primary holds up transfers.
	behindLimit = time.Second
	// claimedBehindLimit is the same for a primary whose group a standby has claimed, so that its clients are waiting.
	claimedBehindLimit = behindLimit / 2

	// averagedRenewals is about how many routine renewals the share of bad ones is taken over.
	averagedRenewals = 12
	// A server is degraded when its share of bad renewals is degradedMargin above the best server's (see worseThan). It
	// is failing at loneMargin if no other server is in trouble, and else at sharedMargin, after sharedPatience.
	degradedMargin = 0.1
	loneMargin     = 2 * degradedMargin
	sharedMargin   = 3 * degradedMargin
	sharedPatience = 2 * time.Second
	// For sharedMemory after two servers were in trouble together, no server counts as lone. After an overload, bursts
	// fill one server's queue after another's, and each dismissal would cause the next.
	sharedMemory = 5 * sharedPatience
	// Each moment in which a server is ready makes up for readyWeight in which only others were: see aloneWithoutLease.
	readyWeight = 6
	// maxArrears lets a server that has recovered be clear within a second.
	maxArrears = 3 * sharedPatience / 2
	// harmlessRate is the requests a second that cannot be the cause of a server's trouble. It is a quiet server's rate,
	// when its bad link has made each client ask through both standbys as well.
	harmlessRate = 3 * placement.QuietRate
	// reliefTime is how long the balancer is given to take load from a server that has too much.
	reliefTime = health.ReliefTime
	// confirmClaim is how long claims against a busy server that loses grants must go on. It is as long as a request may wait.
	confirmClaim = time.Second
	// claimMemory is the longest gap in such claims. It outlasts a standby's own memory of a silence, for a lone client that pauses.
	claimMemory = 5 * confirmClaim
	// claimantRespite is how long a server with a bad link keeps the groups that it has claimed. Only a new try shows whether
	// clients can reach the better servers again, and each try may cost them another claim.
	claimantRespite = sharedMemory
	// handoverDistance is how far from the store a server may be, for the balancer to give it groups. A handover keeps their
	// tenants waiting for four or five round trips, which must fit in the time within which service is promised.
	handoverDistance = lease.TroublePeriod / 5
)
