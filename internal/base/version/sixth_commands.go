package version

// GuardsInLog makes the catalog check an operator's command for slips when it applies the entry. Before, only the leader did, and
// earlier: see catalog/review.go.
const GuardsInLog = Sixth
