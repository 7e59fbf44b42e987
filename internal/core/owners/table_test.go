package owners

import (
	"bytes"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
)

// shapes turn a count into a tenant's ID.
var shapes = map[string]func(n uint64) ids.TenantID{
	"dense":   func(n uint64) ids.TenantID { return ids.TenantID(n + 1) },
	"sparse":  func(n uint64) ids.TenantID { return ids.TenantID(1000*n + 1 + rand.NewPCG(n, 1).Uint64()%1000) },
	"random":  func(n uint64) ids.TenantID { return ids.TenantID(rand.NewPCG(n, 2).Uint64() | 1) },
	"highest": func(n uint64) ids.TenantID { return ids.TenantID(math.MaxUint64 - n) },
	"skewed":  func(n uint64) ids.TenantID { return ids.TenantID((n/50 + 1) << (n % 50)) },
}

func expectRows(t *testing.T, table Table, want map[ids.TenantID]ids.GroupID) {
	t.Helper()
	if got := maps.Collect(table.All()); table.Len() != len(want) || !maps.Equal(got, want) {
		t.Fatalf("the table counts %d rows and yields %d, which are not the %d wanted", table.Len(), len(got), len(want))
	}
	lists, listed := table.Lists(math.MaxInt), 0
	for tenant := range want {
		for _, near := range []ids.TenantID{tenant - 1, tenant, tenant + 1} {
			if got := table.Of(near); got != want[near] {
				t.Fatalf("tenant %d is in group %d; want group %d", near, got, want[near])
			}
		}
	}
	var sought []ids.TenantID
	for tenant := range want {
		sought = append(sought, tenant-1, tenant, tenant+1)
	}
	for tenant, got := range table.OfEach(sought) {
		if tenant != sought[0] || got != want[tenant] {
			t.Fatalf("tenant %d is yielded for %d, in group %d; want group %d", tenant, sought[0], got, want[tenant])
		}
		sought = sought[1:]
	}
	if len(sought) > 0 {
		t.Fatalf("%d tenants are not yielded", len(sought))
	}
	for group, list := range lists {
		tenants := list.Slice()
		listed += len(tenants)
		if !slices.IsSorted(tenants) || slices.ContainsFunc(tenants, func(t ids.TenantID) bool { return want[t] != group }) {
			t.Fatalf("group %d lists %v", group, tenants)
		}
	}
	if listed != len(want) {
		t.Fatalf("the groups list %d tenants; want %d", listed, len(want))
	}
}

func TestATableAgreesWithAMapAndItsOldCopiesNeverChange(t *testing.T) {
	for name, shape := range shapes {
		t.Run(name, func(t *testing.T) {
			const universe, rounds = 20_000, 240
			random, want := rand.New(rand.NewPCG(1, 1)), map[ids.TenantID]ids.GroupID{}
			var table, old Table
			var wantOld map[ids.TenantID]ids.GroupID
			for round := range rounds {
				changes, start, inOrder := make([]Row, 1<<random.IntN(13)), random.Uint64N(universe), random.IntN(2) == 0
				groups := []uint64{1, 3, 20_000, math.MaxUint64}[random.IntN(4)]
				for i := range changes {
					n := random.Uint64N(universe)
					if inOrder {
						n = (start + uint64(i)) % universe
					}
					changes[i] = Row{shape(n), ids.GroupID(1 + random.Uint64N(groups))}
					want[shape(n)] = changes[i].Group
					if round > rounds/2 && random.IntN(50) > 0 {
						changes[i].Group = 0
						delete(want, shape(n))
					}
				}
				table = table.With(changes)
				if round%30 != 29 {
					continue
				}
				var decoded *Encoded
				if err := codec.Decode(codec.Encode(table.Encoded()), &decoded); err != nil {
					t.Fatal(err)
				}
				expectRows(t, table, want)
				expectRows(t, decoded.Table(), want)
				expectRows(t, old, wantOld)
				old, wantOld = table, maps.Clone(want)
			}
			var rows []Row
			for tenant, group := range want {
				rows = append(rows, Row{tenant, group})
			}
			if !bytes.Equal(codec.Encode(Table{}.With(rows).Encoded()), codec.Encode(table.Repacked().Encoded())) {
				t.Error("equal tables differ after they are repacked")
			}
			if most := 30 * table.Len(); table.Bytes() > most {
				t.Errorf("the %d tenants that are left take %d bytes; want %d at most", table.Len(), table.Bytes(), most)
			}
			rows = rows[:0]
			for tenant := range want {
				rows = append(rows, Row{Tenant: tenant})
			}
			expectRows(t, table.With(rows), nil)
		})
	}
}

func TestRoundRobinDealsTenantsInTurn(t *testing.T) {
	for _, size := range [][2]uint64{{0, 1}, {1, 1}, {5, 9}, {256, 256}, {1000, 3}, {9000, 1000}} {
		want := map[ids.TenantID]ids.GroupID{}
		for n := range size[0] {
			want[ids.TenantID(n+1)] = ids.GroupID(n%size[1] + 1)
		}
		expectRows(t, RoundRobin(size[0], size[1]), want)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(codec.Encode(RoundRobin(600, 400).Encoded()))
	f.Add(codec.Encode(Table{}.With([]Row{{3, 9}, {700, 2}, {1 << 60, 1 << 40}}).Encoded()))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded *Encoded
		if codec.Decode(data, &decoded) == nil {
			expectRows(t, decoded.Table(), maps.Collect(decoded.Table().All()))
		}
	})
}

// BenchmarkFind compares a table, as `tso init` makes it, with a map.
func BenchmarkFind(b *testing.B) {
	for name, tenants := range map[string]uint64{"40000": 40_000, "10000000": 10_000_000} {
		table, asked := RoundRobin(tenants, 2000), make([]ids.TenantID, 1<<20)
		for i := range asked {
			asked[i] = ids.TenantID(1 + rand.Uint64N(tenants))
		}
		plain := maps.Collect(table.All())
		for way, find := range map[string]func(ids.TenantID) ids.GroupID{"table": table.Of, "map": func(t ids.TenantID) ids.GroupID { return plain[t] }} {
			b.Run(name+"/"+way, func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					i += int(find(asked[i%len(asked)]) & 1) // Each search waits for the last, as a request's does.
				}
			})
		}
	}
}

// BenchmarkTenMillion has its tenants in 20,000 groups, at random.
func BenchmarkTenMillion(b *testing.B) {
	for _, name := range []string{"dense", "sparse", "random"} {
		const tenants = 10_000_000
		rows, asked := make([]Row, tenants), make([]ids.TenantID, 1<<20)
		for n := range rows {
			rows[n] = Row{shapes[name](uint64(n)), ids.GroupID(1 + rand.IntN(20_000))}
		}
		for i := range asked {
			asked[i] = rows[rand.IntN(tenants)].Tenant
		}
		table := Table{}.With(rows)
		for among, mask := range map[string]int{"all": len(asked) - 1, "4096": 4095} {
			b.Run(name+"/find among "+among, func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					table.Of(asked[i&mask])
				}
				b.ReportMetric(float64(table.Bytes())/tenants, "B/tenant")
			})
		}
		for batch, size := range map[string]int{"one": 1, "100000": 100_000} {
			b.Run(name+"/add "+batch, func(b *testing.B) {
				added := make([]Row, size)
				for b.Loop() {
					for i := range added {
						added[i] = Row{shapes[name](tenants + uint64(i)), 7}
					}
					table.With(added)
				}
			})
		}
		b.Run(name+"/lists", func(b *testing.B) {
			for b.Loop() {
				table.Lists(math.MaxInt)
			}
		})
	}
}
