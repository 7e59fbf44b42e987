package scene

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
)

func Create(tenants ...ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Create, Tenants: tenants}
}

func Remove(tenants ...ids.TenantID) catalog.Operation {
	return catalog.Operation{Kind: catalog.Delete, Tenants: tenants}
}
