// Package agents tests `tso agent`, through which a database in another language asks.
package agents

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
