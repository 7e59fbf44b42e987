// Package groups tests changes to tenants and groups, and their placement.
package groups

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
