// Package cells tests several clusters together: tenants that move between them, and callers that follow a tenant or a restore.
package cells

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
