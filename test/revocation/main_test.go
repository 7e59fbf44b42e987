// Package revocation tests stolen keys, and their revocation.
package revocation

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
