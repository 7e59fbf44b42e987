package catalog

import "github.com/ledgerline/tso/internal/base/version"

// The catalog limits both its own size and the work of one entry. A command that would exceed a limit is refused, and
// changes nothing.

// These limits keep the whole catalog small enough to be saved, sent and backed up.
// TestLargestCatalogFitsAllThatCarriesIt reaches them all at once.
const (
	MaxGroups  = 100_000
	MaxTenants = 20_000_000
	MaxOffsets = 100_000 // Advanced tenants, other than the archived ones.
	MaxLimits  = 100_000 // Tenants that an operator has limited.

	// MaxOffsetRecords leaves spare places beyond MaxOffsets, which only tenants that are created again may take.
	MaxOffsetRecords = MaxOffsets + MaxCommandTenants

	MaxArchived = 2_000_000 // Advanced tenants that have ever been deleted; see archive.go.

	// The queue of transfers has room for queuedCommands of the largest commands. One that finds it full must wait.
	queuedCommands     = 2
	maxTransfers       = queuedCommands * MaxCommandGroups
	maxTransferTenants = queuedCommands * MaxCommandTenants
	// maxClaims is extra room in the queue that only standbys' claims may use, so that commands cannot crowd claims
	// out.
	maxClaims = MaxCommandGroups
	// maxMerges is how many merges are remembered, so that a repeated merge is recognised.
	maxMerges = MaxCommandGroups
	// maxAccepted is how many commands are remembered, and maxAcceptedNames how many tenants and groups they may name in all.
	maxAccepted      = 16_384
	maxAcceptedNames = maxTransferTenants
	// maxKeptUnchanged is the longest list of unchanged tenants that a record keeps when it gives up its names.
	maxKeptUnchanged = 8
	// maxDeletions is how many deleted tenants are remembered, so that a repeated delete is told from one in the wrong cluster.
	maxDeletions = maxTransferTenants
)

// These limits keep the work of one entry far below a lease. While an entry is applied, a store member can
// commit no failover, and a server can answer no request.
const (
	MaxCommandTenants = 100_000 // The tenants that one command may name.
	MaxCommandGroups  = 4096    // The groups that one command may name or change.
	MaxGroupTenants   = 250_000 // The tenants of one group. A merge moves them all in one entry.

	// maxWork bounds the transfers that are sealed at once, and so what one entry can carry. Work is
	// counted in tenants moved: changing a group's record costs as much as moving groupWork tenants,
	// and copying copiesPerWork IDs within a group's list costs as much as moving one.
	maxWork       = 512 * groupWork
	groupWork     = 64
	copiesPerWork = 16
)

// maxTenants returns the limit that is in force.
func (c *Catalog) maxTenants() int {
	if c.Version < version.PackedOwners {
		return 4_000_000
	}
	return MaxTenants
}

// maxAccepted returns the limit that is in force.
func (c *Catalog) maxAccepted() int {
	if c.Version < version.Churn {
		return 4096
	}
	return maxAccepted
}

func (c *Catalog) tooManyTenants() *Error {
	if c.maxTenants() < MaxTenants {
		return refuse("delete some, or run `tso upgrade finalize`", "a cluster at version %d has %d tenants at most", c.Version, c.maxTenants())
	}
	return refuse("delete some, or start another cluster", "a cluster has %d tenants at most", MaxTenants)
}
