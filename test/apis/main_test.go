// Package apis tests callers that use HTTP, gRPC or bare datagrams, and the examples.
package apis

import (
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }
