package catalog

// Everything in the catalog is bounded, in two ways. A command that would pass a limit is refused, and changes nothing.

// These limits keep the whole catalog small enough to be saved, sent and backed up.
// TestLargestCatalogFitsAllThatCarriesIt reaches them all at once.
const (
	MaxGroups  = 100_000
	MaxTenants = 4_000_000
	MaxOffsets = 100_000 // Tenants that have ever been advanced.

	// maxTransfers and maxTransferTenants bound the queue of transfers. A command that finds it full waits.
	maxTransfers       = 2 * MaxCommandGroups
	maxTransferTenants = 2 * MaxCommandTenants
	// maxClaims is the queue's further room for standbys' claims, which commands therefore cannot crowd out.
	maxClaims = MaxCommandGroups
	// maxMerges is how many merges are remembered, so that a repeated merge is recognised.
	maxMerges = MaxCommandGroups
	// maxCompleted is how many commands may complete while a copy of an earlier one is still on its way.
	maxCompleted = 4096
)

// These limits keep the work of one entry far below a lease. Store members grant no lease, and
// servers answer no request, while they apply an entry.
const (
	MaxCommandTenants = 100_000 // That one command names.
	MaxCommandGroups  = 4096    // That one command names or changes.
	MaxGroupTenants   = 250_000 // In one group, since a merge moves them all in one entry.

	// maxWork bounds the transfers that are sealed at once, and so what one entry can carry. Work is
	// counted in tenants moved: changing a group's record costs as much as moving groupWork tenants,
	// and copying copiesPerWork IDs within a group's list costs as much as moving one.
	maxWork       = 512 * groupWork
	groupWork     = 64
	copiesPerWork = 16
)
