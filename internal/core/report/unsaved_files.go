package report

import (
	"fmt"

	"github.com/ledgerline/tso/internal/base/ids"
)

// AddUnsavedFiles lists as a problem that some servers, if any, cannot keep their files up to date.
func (r *Status) AddUnsavedFiles(servers []ids.Address) {
	if len(servers) > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("Servers cannot save their files, which guard against old disks and wrong restores: %s. "+
			"Their logs have the error. Mend the disk, or give --data a directory that can be written.", Abridge(servers)))
	}
}
