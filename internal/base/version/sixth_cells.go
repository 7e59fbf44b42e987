package version

// The gates of cells at version 6.
const (
	// InheritedPasts lets a cell take over the pasts of another's IDs, which it must do before it removes that cell.
	InheritedPasts = Sixth

	// OffersSkipDeleted lets the other tenants of a transfer go, though one has been deleted.
	OffersSkipDeleted = Sixth

	// OrderedLinks keeps a late `cell add` or `cell remove` from undoing a later one.
	OrderedLinks = Sixth

	// RestoresAwaitTrust has a restored cell wait for one that it trusts, and that does not trust it yet.
	RestoresAwaitTrust = Sixth

	// WaiversAskCells has a cell that gives up some commands as lost ask the others which tenants have moved, as a restore does.
	WaiversAskCells = Sixth

	// ArrivalsOutrunSteps keeps an arrival from waiting for clocks that have been set back.
	ArrivalsOutrunSteps = Sixth
)
