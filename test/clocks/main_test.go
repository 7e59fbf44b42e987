// Package clocks tests clocks that freeze, drift or step, and that timestamps stay near real time.
package clocks

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
