package version

// ListsGoAhead lets a command's long list of tenants go ahead of it through the log, in small entries: see catalog/lists.go.
const ListsGoAhead = Sixth
