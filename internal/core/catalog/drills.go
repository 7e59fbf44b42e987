package catalog

import (
	"github.com/ledgerline/tso/internal/base/version"
)

// IsDrill reports whether the cluster began with the restore of a detached backup. It then repeats another's timestamps.
func (c *Catalog) IsDrill() bool { return c.RestoredFrom.IsDrill() }

// markDrill brings the view's Drill up to date.
func (c *Catalog) markDrill() { c.Drill = c.IsDrill() && c.Version >= version.Fourth }
