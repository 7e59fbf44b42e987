// Package upgrades tests upgrades, and what releases have stored.
package upgrades

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
