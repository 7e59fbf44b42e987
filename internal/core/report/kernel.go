package report

import (
	"fmt"

	"github.com/ledgerline/tso/internal/base/ids"
)

// AddKernelLosses lists as problems that the kernels of some processes, if any, keep losing their datagrams.
func (r *Status) AddKernelLosses(overflowing, refusing []ids.Address) {
	if len(overflowing) > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("The kernel keeps dropping datagrams because a socket is full: %s. "+
			"Raise net.core.rmem_max if the process's log asks for that, and otherwise give it more CPU.", Abridge(overflowing)))
	}
	if len(refusing) > 0 {
		r.Problems = append(r.Problems, fmt.Sprintf("The kernel keeps refusing to send datagrams: %s. "+
			"The process's log has the error. Check the machine's firewall, conntrack table, routes and device queues.", Abridge(refusing)))
	}
}
