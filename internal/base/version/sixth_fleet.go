package version

// SharedRegistrations lets several servers register in one entry, which is then one delta to the fleet.
const SharedRegistrations = Sixth
