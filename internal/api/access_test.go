package api

import (
	"testing"

	"github.com/ledgerline/tso/internal/auth/trust"
)

func TestEveryGRPCMethodHasItsRoles(t *testing.T) {
	everything := Config{Store: struct{ Store }{}, Member: struct{ Member }{}}
	for service, info := range newGRPCServer(everything, new(plainCalls), nil, maxRequestBytes).GetServiceInfo() {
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
