package version

const (
	// SharedRegistrations lets several servers register in one entry, which is then one delta to the fleet.
	SharedRegistrations = Sixth

	// BriefAdoptions makes the delta of an adoption name each group's new primary, in place of the group's whole record.
	BriefAdoptions = Sixth
)
