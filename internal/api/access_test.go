package api

import (
	"maps"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
)

func TestEveryGRPCMethodHasItsRoles(t *testing.T) {
	everything := Config{Store: struct{ Store }{}, Member: struct{ Member }{}}
	for service, info := range newGRPCServer(everything, new(plainCalls), nil, nil, nil, maxRequestBytes).GetServiceInfo() {
		for _, method := range info.Methods {
			if call := "/" + service + "/" + method.Name; access[call] == 0 {
				t.Errorf("under TLS nobody could call %s; give it a line in access", call)
			}
		}
	}
}

func TestACallThatNobodyThoughtOfIsRefused(t *testing.T) {
	if authorize(trust.Identity{Role: trust.Operator}, "/ledgerline.tso.v1.Admin/Erase") == nil {
		t.Error("it was permitted")
	}
}

// A call that is added to access is refused to viewers, unless it is also added here.
func TestAViewerMayMakeOnlyTheCallsThatRead(t *testing.T) {
	reads := []string{
		"GET /healthz", "GET /readyz", "GET /metrics", "GET /{$}", "/ledgerline.tso.v1.Admin/Status", "/ledgerline.tso.v1.Admin/List", "/ledgerline.tso.v1.Admin/Activity",
		"/ledgerline.tso.v1.Admin/Revoked", "/grpc.health.v1.Health/Check", "/grpc.health.v1.Health/List", "/grpc.health.v1.Health/Watch",
		"/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
	}
	for _, call := range slices.AppendSeq([]string{"/ledgerline.tso.v1.Admin/Erase", "GET /new", ""}, maps.Keys(access)) {
		if err := authorize(trust.Identity{Role: trust.Viewer}, call); (err == nil) != slices.Contains(reads, call) {
			t.Errorf("a viewer's call of %q: %v", call, err)
		}
	}
}
