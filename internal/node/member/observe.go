package member

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/node"
)

const (
	// statusMaxAge is how long the page and the metrics reuse a status.
	statusMaxAge = 250 * time.Millisecond
	// usageMaxAge is how long readers reuse the ranking of groups. Servers report no more often.
	usageMaxAge = time.Second
)

// Status implements api.Store.
func (n *Node) Status() report.Status { return n.status.get(0, n.survey) }

// Summary implements page.Source.
func (n *Node) Summary(server ids.Address) report.Status {
	return n.status.get(statusMaxAge, n.survey).Summary(server)
}

// Outline implements api.Store.
func (n *Node) Outline(focus report.Focus) report.Status { return n.member.Outline(n.Do, focus) }

// BusiestGroups implements api.Store.
func (n *Node) BusiestGroups() []report.Usage {
	return n.busiest.get(usageMaxAge, func() []report.Usage { return n.member.BusiestGroups(n.Do) })
}

var riskLabels = map[report.Risk]string{
	report.NoPrimary: "no_primary", report.LowCeiling: "low_ceiling", report.NoStandby: "no_standby",
	report.FarAhead: "far_ahead", report.OneStandby: "one_standby",
}

func (n *Node) measureMember(to *node.Scrape) {
	to.Counter("tso_store_gathered_rounds_total", "Servers' rounds that this member has gathered.", n.member.Grants.GatheredRounds())
	n.Do(func(clock.Instant) {
		to.Gauge("tso_store_leader", "1 on the store's leader.", node.OneIf(n.member.Leading()))
		to.Gauge("tso_store_ready", "1 while this member is proven and has a leader.", node.OneIf(n.member.Ready() == nil))
		to.Gauge("tso_store_revision", "Log entries that this member has applied.", float64(n.member.Catalog().Applied.Revision))
	})
	r := n.Summary("")
	to.Gauge("tso_store_clock_offset_seconds", "How far this member's clock is ahead of the majority's.", r.Store.ClockOffset.Seconds())
	to.Gauge("tso_store_save_seconds", "How long this member's last write to its disk took, or the present one has taken.", r.Store.SaveTime.Seconds())
	to.Gauge("tso_store_cannot_save", "1 while this member reaches a majority, but too few of their disks work.", node.OneIf(r.Store.HeldUpByDisks()))
	if r.Store.Leader != "" { // A member that has just started has yet to learn the count.
		to.Counter("tso_failovers_total", "Failovers since the cluster formed.", r.FailoverCount)
	}
	if len(r.Failovers) > 0 {
		to.Gauge("tso_last_failover_seconds", "From the last failed server's last renewal until its successors were proposed.", float64(r.Failovers[0].TookMS)/1000)
	}
	// Every member exports the ceilings, because it is while the store has no leader that ceilings run out.
	if len(r.Groups) > 0 {
		to.Gauge("tso_ceiling_lead_min_seconds", "How far the lowest ceiling is ahead of real time.", r.Totals().MinLead.Seconds())
		to.Gauge("tso_ceiling_lead_max_seconds", "How far the highest ceiling is ahead of real time, with the offset that every tenant has.", (r.Totals().MaxLead + r.LastingLead()).Seconds())
		to.Gauge("tso_offset_min_seconds", "How far a restore has set every tenant ahead, for good.", float64(r.LeastOffsetMS)/1000)
		to.Gauge("tso_offset_max_seconds", "How far the most advanced tenant is ahead, for good.", float64(r.Totals().Furthest.OffsetMS)/1000)
	}
	if r.Store.Leader == r.Store.Reporter {
		measureCluster(to, r)
	}
}

// measureCluster exports the metrics of the whole cluster. Only the leader does so, so that a query need not choose
// between members that disagree.
func measureCluster(to *node.Scrape, r report.Status) {
	totals := r.Totals()
	to.Gauge("tso_tenants", "Tenants.", float64(totals.Tenants))
	to.Gauge("tso_tenants_waiting", "Tenants whose groups have no live primary.", float64(totals.Waiting))
	to.Gauge("tso_tenants_throttled", "Tenants that were refused in the last second, for being over their limit or their share.", float64(len(r.Throttled)))
	to.Gauge("tso_groups", "Groups.", float64(totals.Groups))
	for risk, label := range riskLabels {
		to.Gauge("tso_groups_at_risk", "Groups that have a risk.", float64(totals.ByRisk[risk]), "risk", label)
	}
	servers, members := map[string]float64{}, map[string]float64{}
	for _, s := range r.Servers {
		servers[s.State()]++
	}
	for _, state := range report.ServerStates {
		to.Gauge("tso_servers", "Timestamp servers. One that is down is forgotten after an hour.", servers[state], "state", state)
	}
	for _, trouble := range report.Troubles {
		to.Gauge("tso_servers_troubled", "Timestamp servers that are given less load, or none, for their stalls or queues.", float64(len(r.Troubled(trouble))), "trouble", trouble)
	}
	for _, m := range r.Store.Members {
		members[m.State]++
	}
	for _, state := range report.MemberStates {
		to.Gauge("tso_store_members", "Store members, as the leader sees them.", members[state], "state", state)
	}
	to.Gauge("tso_transfers", "Transfers that have not ended.", float64(totals.Transfers))
	to.Gauge("tso_oldest_transfer_seconds", "The age of the oldest transfer that has not ended.", totals.OldestTransfer.Seconds())
	waiting := r.Withheld
	for _, c := range r.Cells {
		if c.Trouble != "" {
			waiting += c.Leaving
		}
		to.Gauge("tso_cell_up", "1 if the leader's latest call to another cell has succeeded.", node.OneIf(c.Trouble == ""), "cell", c.Name)
		to.Gauge("tso_cell_tenants_offered", "Tenants that are to go to a cell, and are still served here.", float64(c.Offered), "cell", c.Name)
		to.Gauge("tso_cell_tenants_leaving", "Tenants that have stopped here, and whose arrival a cell has not confirmed.", float64(c.Leaving), "cell", c.Name)
		to.Counter("tso_cell_tenants_sent_total", "Tenants that have been transferred to a cell.", c.Sent, "cell", c.Name)
		to.Counter("tso_cell_tenants_received_total", "Tenants that have been transferred from a cell.", c.Received, "cell", c.Name)
	}
	to.Gauge("tso_tenants_waiting_for_cells", "Tenants that have left for a cell which is out of reach, or are withheld after a restore.", float64(waiting))
	to.Gauge("tso_balancer_paused", "1 while the balancer is paused.", node.OneIf(r.BalancerPaused))
	to.Gauge("tso_cluster_version", "The cluster version, which names the rules and formats in force.", float64(r.Store.ClusterVersion))
	to.Gauge("tso_upgrade_unfinalized", "1 while some process can run a later cluster version.", node.OneIf(r.Upgrade().Unfinalized()))
}

// survey returns the member's whole status, with the shortages among its problems.
func (n *Node) survey() report.Status {
	status := n.member.Status(n.Do)
	n.Do(func(clock.Instant) { n.AddShortages(&status) })
	return status
}
