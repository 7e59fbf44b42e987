package member

import (
	"github.com/ledgerline/tso/internal/core/catalog"
)

// largeRead is the number of tenants from which a read would hold the core's lock for some milliseconds.
const largeRead = 4096

// ReadAbout implements api.Store.
func (n *Node) ReadAbout(tenants int, read func(*catalog.Catalog) *catalog.Error) error {
	return n.readAbout(tenants, func(*catalog.Catalog) {}, read)
}

// readAbout is Read in two steps, which see the same catalog. The first is under the core's lock. So is the second, unless it
// concerns many tenants: it then gets a clone. The member applies no entry while that is made, and does all else.
func (n *Node) readAbout(tenants int, first func(*catalog.Catalog), second func(*catalog.Catalog) *catalog.Error) error {
	if tenants < largeRead {
		return n.Read(func(c *catalog.Catalog) *catalog.Error {
			first(c)
			return second(c)
		})
	}
	clone, err := n.cloneCatalog(first)
	if err != nil {
		return err
	}
	if refusal := second(clone); refusal != nil {
		return refusal
	}
	return nil
}

func (n *Node) cloneCatalog(first func(*catalog.Catalog)) (*catalog.Catalog, error) {
	n.cloning.Lock() // Clones that overlapped could keep entries waiting for ever.
	defer n.cloning.Unlock()
	var lent *catalog.Catalog
	err := n.Read(func(c *catalog.Catalog) *catalog.Error {
		first(c)
		lent = n.member.LendCatalog()
		return nil
	})
	if err != nil {
		return nil, err
	}
	defer n.Do(n.member.ReturnCatalog)
	return lent.Clone(), nil
}
