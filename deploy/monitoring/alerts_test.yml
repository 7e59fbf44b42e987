# promtool test rules deploy/monitoring/alerts_test.yml
#
# In each test the cluster is well for 45 s, blips aside, and then the trouble begins.
# The alert must be silent for as long as it should be patient, and then fire.
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  # A failover of a few seconds passes in silence; one that lasts does not.
  - interval: 5s
    input_series:
      - {series: 'tso_groups_at_risk{job="tso", instance="a", risk="no_primary"}', values: 0 120 0x8 120x30}
    alert_rule_test:
      - {alertname: TsoGroupWithoutPrimary, eval_time: 55s}
      - alertname: TsoGroupWithoutPrimary
        eval_time: 120s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "120 groups have no live primary, so their tenants get no timestamps."
              runbook: docs/runbook.md#tsogroupwithoutprimary

  - interval: 5s
    input_series:
      - {series: 'tso_refusals_total{job="tso", instance="a", reason="ceiling_reached"}', values: 0x10 0+50x30}
    alert_rule_test:
      - {alertname: TsoCeilingReached, eval_time: 40s}
      - alertname: TsoCeilingReached
        eval_time: 120s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "Requests are refused because groups have reached their ceilings."
              runbook: docs/runbook.md#tsoceilingreached

  - interval: 5s
    input_series:
      - {series: 'tso_replies_total{job="tso", instance="a", verdict="refused"}', values: 0x10 0+100x60}
      - {series: 'tso_refusals_total{job="tso", instance="a", reason="no_lease"}', values: 0x10 0+100x60}
      - {series: 'tso_refusals_total{job="tso", instance="a", reason="over_limit"}', values: 0+50x71}
      - {series: 'tso_replies_total{job="tso", instance="a", verdict="issued"}', values: 0+900x71}
      - {series: 'tso_replies_total{job="tso", instance="a", verdict="parked"}', values: 0+500x71}
    alert_rule_test:
      - {alertname: TsoRefusing, eval_time: 160s}
      - alertname: TsoRefusing
        eval_time: 240s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "10% of requests are refused."
              runbook: docs/runbook.md#tsorefusing

  # Neither store has groups, but one has lost its disks.
  - interval: 5s
    input_series:
      - {series: 'tso_groups{job="spare", instance="a"}', values: 0x71}
      - {series: 'tso_replies_total{job="spare", instance="a", verdict="refused"}', values: 0+100x71}
      - {series: 'tso_refusals_total{job="spare", instance="a", reason="no_store"}', values: 0+100x71}
      - {series: 'tso_groups{job="tso", instance="a"}', values: 8x5 0x65}
      - {series: 'tso_replies_total{job="tso", instance="a", verdict="refused"}', values: 0+100x71}
      - {series: 'tso_refusals_total{job="tso", instance="a", reason="no_store"}', values: 0+100x71}
    alert_rule_test:
      - alertname: TsoRefusing
        eval_time: 240s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "100% of requests are refused."
              runbook: docs/runbook.md#tsorefusing

  - interval: 5s
    input_series:
      - {series: 'tso_shed_total{job="tso", instance="a"}', values: 0x10 0+100x60}
    alert_rule_test:
      - {alertname: TsoServerOverloaded, eval_time: 160s}
      - alertname: TsoServerOverloaded
        eval_time: 240s
        exp_alerts:
          - exp_labels: {job: tso, instance: a, severity: page}
            exp_annotations:
              summary: "a is shedding requests."
              runbook: docs/runbook.md#tsoserveroverloaded

  # One agent's calls are slow, and another's time out. Calls for a tenant that does not exist do not count.
  - interval: 5s
    input_series:
      - {series: 'tso_agent_wait_seconds_bucket{job="tso", instance="a", outcome="issued", le="0.1"}', values: 0+1000x9 9900+900x60}
      - {series: 'tso_agent_wait_seconds_count{job="tso", instance="a", outcome="issued"}', values: 0+1000x70}
      - {series: 'tso_agent_wait_seconds_count{job="tso", instance="b", outcome="timed_out"}', values: 0x10 0+200x60}
      - {series: 'tso_agent_wait_seconds_count{job="tso", instance="b", outcome="failed"}', values: 0+500x70}
    alert_rule_test:
      - {alertname: TsoCallersWaiting, eval_time: 160s}
      - alertname: TsoCallersWaiting
        eval_time: 240s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "25% of the calls through agents time out, or wait over 100 ms."
              runbook: docs/runbook.md#tsocallerswaiting

  # One agent fails some of its calls, another all, and the third has none.
  - interval: 5s
    input_series:
      - {series: 'tso_agent_wait_seconds_count{job="tso", instance="a", outcome="failed"}', values: 0+500x70}
      - {series: 'tso_agent_wait_seconds_count{job="tso", instance="a", outcome="issued"}', values: 0+1x70}
      - {series: 'tso_agent_wait_seconds_count{job="tso", instance="b", outcome="failed"}', values: 0+1x70}
      - {series: 'tso_agent_wait_seconds_count{job="tso", instance="b", outcome="issued"}', values: 9x70}
      - {series: 'tso_agent_wait_seconds_count{job="tso", instance="c", outcome="failed"}', values: 9x70}
    alert_rule_test:
      - {alertname: TsoAgentFailing, eval_time: 100s}
      - alertname: TsoAgentFailing
        eval_time: 240s
        exp_alerts:
          - exp_labels: {job: tso, instance: b, outcome: failed, severity: page}
            exp_annotations:
              summary: "The agent b fails its calls, and serves none."
              runbook: docs/runbook.md#tsoagentfailing

  # One backward timestamp is enough, and the alert lasts until the agent is restarted.
  - interval: 1m
    input_series:
      - {series: 'tso_agent_steps_back_total{job="tso", instance="a"}', values: 0 0 1x60 0}
    alert_rule_test:
      - {alertname: TsoTimestampsWentBack, eval_time: 1m}
      - alertname: TsoTimestampsWentBack
        eval_time: 60m
        exp_alerts:
          - exp_labels: {job: tso, instance: a, severity: page}
            exp_annotations:
              summary: "The cluster has given the agent a a backward timestamp."
              runbook: docs/runbook.md#tsotimestampswentback
      - {alertname: TsoTimestampsWentBack, eval_time: 64m}

  # An election passes in silence.
  - interval: 5s
    input_series:
      - {series: 'tso_store_leader{job="tso", instance="a"}', values: 1 0 1x8 0x30}
      - {series: 'up{job="tso", instance="a"}', values: 1x41}
    alert_rule_test:
      - {alertname: TsoStoreWithoutLeader, eval_time: 55s}
      - alertname: TsoStoreWithoutLeader
        eval_time: 120s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "The store has no leader: no failover can happen, and no ceiling can be saved."
              runbook: docs/runbook.md#tsostorewithoutleader

  # With every member dead, nobody is left to say that there is no leader.
  - interval: 5s
    input_series:
      - {series: 'up{job="tso", instance="a"}', values: 1x10 0x30}
      - {series: 'tso_store_leader{job="tso", instance="a"}', values: 1x10 stale}
    alert_rule_test:
      - {alertname: TsoStoreWithoutLeader, eval_time: 55s}
      - alertname: TsoStoreWithoutLeader
        eval_time: 120s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "The store has no leader: no failover can happen, and no ceiling can be saved."
              runbook: docs/runbook.md#tsostorewithoutleader

  # One member that reaches only the bad disks is not the store.
  - interval: 5s
    input_series:
      - {series: 'tso_store_cannot_save{job="tso", instance="a"}', values: 1x41}
      - {series: 'tso_store_cannot_save{job="tso", instance="b"}', values: 0x10 1x30}
      - {series: 'tso_store_cannot_save{job="tso", instance="c"}', values: 0x41}
    alert_rule_test:
      - {alertname: TsoStoreCannotSave, eval_time: 50s}
      - alertname: TsoStoreCannotSave
        eval_time: 120s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "Too few of the store's disks work: no failover can happen, and no ceiling can be saved."
              runbook: docs/runbook.md#tsostorecannotsave

  # One member that lags is not the cluster.
  - interval: 5s
    input_series:
      - {series: 'tso_ceiling_lead_min_seconds{job="tso", instance="a"}', values: 2.5x10 0-5x30}
      - {series: 'tso_ceiling_lead_min_seconds{job="tso", instance="b"}', values: -9x41}
    alert_rule_test:
      - {alertname: TsoCeilingRunningOut, eval_time: 70s}
      - alertname: TsoCeilingRunningOut
        eval_time: 120s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "Ceilings are not being saved; groups are counting through their reserves."
              runbook: docs/runbook.md#tsoceilingrunningout

  - interval: 5s
    input_series:
      - {series: 'tso_groups_at_risk{job="tso", instance="a", risk="no_standby"}', values: 0x10 7x60}
    alert_rule_test:
      - {alertname: TsoGroupWithoutStandby, eval_time: 160s}
      - alertname: TsoGroupWithoutStandby
        eval_time: 240s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "7 groups have no live standby."
              runbook: docs/runbook.md#tsogroupwithoutstandby

  - interval: 5s
    input_series:
      - {series: 'tso_store_members{job="tso", instance="a", state="unproven"}', values: 0 1 0x8 1x60}
    alert_rule_test:
      - {alertname: TsoStoreMemberUnproven, eval_time: 160s}
      - alertname: TsoStoreMemberUnproven
        eval_time: 240s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "A store member is running, but is not proven: it neither votes nor grants leases."
              runbook: docs/runbook.md#tsostorememberunproven

  - interval: 5s
    input_series:
      - {series: 'tso_store_members{job="tso", instance="a", state="unreachable"}', values: 0x10 1x90}
    alert_rule_test:
      - {alertname: TsoStoreMemberUnreachable, eval_time: 340s}
      - alertname: TsoStoreMemberUnreachable
        eval_time: 420s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "The store's leader cannot reach a member."
              runbook: docs/runbook.md#tsostorememberunreachable

  # A restored cell asks the others for a moment.
  - interval: 5s
    input_series:
      - {series: 'tso_tenants_waiting_for_cells{job="tso", instance="a"}', values: 0x10 9000 9000 0x5 512x12}
    alert_rule_test:
      - {alertname: TsoTenantsWaitForAnotherCell, eval_time: 60s}
      - alertname: TsoTenantsWaitForAnotherCell
        eval_time: 120s
        exp_alerts:
          - exp_labels: {job: tso, severity: page}
            exp_annotations:
              summary: "512 tenants wait for another cell to answer."
              runbook: docs/runbook.md#tsotenantswaitforanothercell

  # The other cell's election is over in a moment.
  - interval: 5s
    input_series:
      - {series: 'tso_cell_up{job="tso", instance="a", cell="east"}', values: 1x10 0 0 1x5 0x20}
      - {series: 'tso_cell_up{job="tso", instance="a", cell="west"}', values: 1x40}
    alert_rule_test:
      - {alertname: TsoCellUnreachable, eval_time: 120s}
      - alertname: TsoCellUnreachable
        eval_time: 180s
        exp_alerts:
          - exp_labels: {job: tso, cell: east, severity: ticket}
            exp_annotations:
              summary: "The link to cell east is broken."
              runbook: docs/runbook.md#tsocellunreachable

  # The catalog drops it after 30 s, and the alert outlasts it.
  - interval: 5s
    input_series:
      - {series: 'tso_oldest_transfer_seconds{job="tso", instance="a"}', values: 0 0.01 0x8 5 10 15 20 25 0x20}
    alert_rule_test:
      - {alertname: TsoTransferStuck, eval_time: 40s}
      - alertname: TsoTransferStuck
        eval_time: 120s
        exp_alerts:
          - exp_labels: {job: tso, severity: ticket}
            exp_annotations:
              summary: "A transfer has waited for 25 s."
              runbook: docs/runbook.md#tsotransferstuck

  - interval: 5s
    input_series:
      - {series: 'tso_ceiling_lead_max_seconds{job="tso", instance="a"}', values: 3x10 3600x90}
    alert_rule_test:
      - {alertname: TsoTimestampsFarAhead, eval_time: 340s}
      - alertname: TsoTimestampsFarAhead
        eval_time: 420s
        exp_alerts:
          - exp_labels: {job: tso, severity: ticket}
            exp_annotations:
              summary: "Some timestamps are 1h 0m 0s ahead of real time."
              runbook: docs/runbook.md#tsotimestampsfarahead

  - interval: 5s
    input_series:
      - {series: 'tso_servers{job="tso", instance="a", state="down"}', values: 0x10 1x90}
      - {series: 'tso_servers{job="tso", instance="a", state="alive"}', values: 60x10 59x90}
    alert_rule_test:
      - {alertname: TsoServerDown, eval_time: 340s}
      - alertname: TsoServerDown
        eval_time: 420s
        exp_alerts:
          - exp_labels: {job: tso, severity: ticket}
            exp_annotations:
              summary: "A timestamp server is down, or cannot serve."
              runbook: docs/runbook.md#tsoserverdown

  # One sick minute is routine. A server that is then sick for every other minute is not.
  - interval: 1m
    input_series:
      - {series: 'tso_servers_troubled{job="tso", instance="a", trouble="sick"}', values: 0x10 1 0x12 1 0 1 0 1 0 1 0 1 0 1 0}
    alert_rule_test:
      - {alertname: TsoServerSick, eval_time: 15m}
      - alertname: TsoServerSick
        eval_time: 34m
        exp_alerts:
          - exp_labels: {job: tso, severity: ticket}
            exp_annotations:
              summary: "A timestamp server keeps stalling or queueing."
              runbook: docs/runbook.md#tsoserversick

  # A few are routine.
  - interval: 5s
    input_series:
      - {series: 'tso_failovers_total{job="tso", instance="a"}', values: 0 1 2x8 2+1x30}
    alert_rule_test:
      - {alertname: TsoFailoversRepeating, eval_time: 40s}
      - alertname: TsoFailoversRepeating
        eval_time: 120s
        exp_alerts:
          - exp_labels: {job: tso, severity: ticket}
            exp_annotations:
              summary: "Failovers keep happening."
              runbook: docs/runbook.md#tsofailoversrepeating

  - interval: 5s
    input_series:
      - {series: 'tso_store_save_seconds{job="tso", instance="a"}', values: 0.002 1 0.002x8 0+5x40}
    alert_rule_test:
      - {alertname: TsoStoreDiskSlow, eval_time: 100s}
      - alertname: TsoStoreDiskSlow
        eval_time: 180s
        exp_alerts:
          - exp_labels: {job: tso, instance: a, severity: ticket}
            exp_annotations:
              summary: "The disk of a is slow, full or hung."
              runbook: docs/runbook.md#tsostorediskslow

  - interval: 5s
    input_series:
      - {series: 'tso_store_clock_offset_seconds{job="tso", instance="a"}', values: 0.001x10 -4x90}
    alert_rule_test:
      - {alertname: TsoStoreClockSkewed, eval_time: 340s}
      - alertname: TsoStoreClockSkewed
        eval_time: 420s
        exp_alerts:
          - exp_labels: {job: tso, instance: a, severity: ticket}
            exp_annotations:
              summary: "The clock of a disagrees with the other members'."
              runbook: docs/runbook.md#tsostoreclockskewed

  # A member that is down leaves the store even. Its removal does not.
  - interval: 1m
    input_series:
      - {series: 'tso_store_members{job="tso", instance="a", state="leader"}', values: 1x100}
      - {series: 'tso_store_members{job="tso", instance="a", state="voter"}', values: 2x100}
      - {series: 'tso_store_members{job="tso", instance="a", state="unreachable"}', values: 1x40 0x59}
    alert_rule_test:
      - {alertname: TsoStoreOdd, eval_time: 70m}
      - alertname: TsoStoreOdd
        eval_time: 72m
        exp_alerts:
          - exp_labels: {job: tso, severity: ticket}
            exp_annotations:
              summary: "The store has an odd number of members, and its vacant seat counts as a dead member."
              runbook: docs/runbook.md#tsostoreodd

  - interval: 5s
    input_series:
      - {series: 'tso_balancer_paused{job="tso", instance="a"}', values: 0x10 1x760}
    alert_rule_test:
      - {alertname: TsoBalancerPaused, eval_time: 3640s}
      - alertname: TsoBalancerPaused
        eval_time: 3720s
        exp_alerts:
          - exp_labels: {job: tso, severity: ticket}
            exp_annotations:
              summary: "The balancer is paused, so lost standbys are not replaced."
              runbook: docs/runbook.md#tsobalancerpaused

  # The lead passes to another member halfway, and the upgrade is finalized after 25 hours.
  - interval: 1m
    input_series:
      - {series: 'tso_upgrade_unfinalized{job="tso", instance="a"}', values: 0x9 1x700 stale}
      - {series: 'tso_upgrade_unfinalized{job="tso", instance="b"}', values: _x712 1x797 0x20}
    alert_rule_test:
      - {alertname: TsoUpgradeNotFinalized, eval_time: 24h}
      - alertname: TsoUpgradeNotFinalized
        eval_time: 24h20m
        exp_alerts:
          - exp_labels: {job: tso, severity: ticket}
            exp_annotations:
              summary: "An upgrade has not been finalized for a day, so some of the newer build's fixes are not in force."
              runbook: docs/runbook.md#tsoupgradenotfinalized
      - {alertname: TsoUpgradeNotFinalized, eval_time: 25h20m}

  - interval: 5s
    input_series:
      - {series: 'up{job="tso", instance="a"}', values: 1x10 0x90}
    alert_rule_test:
      - {alertname: TsoProcessNotScraped, eval_time: 340s}
      - alertname: TsoProcessNotScraped
        eval_time: 420s
        exp_alerts:
          - exp_labels: {job: tso, instance: a, severity: ticket}
            exp_annotations:
              summary: "Prometheus cannot scrape a."
              runbook: docs/runbook.md#tsoprocessnotscraped

  # One stall's overflow is no reason for a ticket.
  - interval: 5s
    input_series:
      - {series: 'tso_socket_overflows_total{job="tso", instance="a"}', values: 0+10x90}
      - {series: 'tso_socket_overflows_total{job="tso", instance="b"}', values: 0x5 900x85}
      - {series: 'tso_datagrams_unsent_total{job="tso", instance="b", error="EPERM"}', values: 0+10x90}
    alert_rule_test:
      - {alertname: TsoKernelLosingDatagrams, eval_time: 4m}
      - alertname: TsoKernelLosingDatagrams
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: tso, instance: a, severity: ticket}
            exp_annotations:
              summary: "The kernel of a drops datagrams because a socket is full."
              runbook: docs/runbook.md#tsokernellosingdatagrams
          - exp_labels: {job: tso, instance: b, error: EPERM, severity: ticket}
            exp_annotations:
              summary: "The kernel of b refuses to send datagrams, with EPERM."
              runbook: docs/runbook.md#tsokernellosingdatagrams

  # A burst, as when a fleet starts together, pages nobody.
  - interval: 5s
    input_series:
      - {series: 'tso_connections_dropped_total{job="tso", instance="a", short_of="memory"}', values: 0+10x90}
      - {series: 'tso_connections_dropped_total{job="tso", instance="b", short_of="handshake time"}', values: 0x5 900x85}
    alert_rule_test:
      - {alertname: TsoDroppingConnections, eval_time: 100s}
      - alertname: TsoDroppingConnections
        eval_time: 160s
        exp_alerts:
          - exp_labels: {job: tso, instance: a, short_of: memory, severity: page}
            exp_annotations:
              summary: "a is closing connections for want of memory. Raise its --client-memory, or send it fewer clients."
              runbook: docs/runbook.md#tsodroppingconnections

  # The test's clock starts at Unix time 0, and two weeks are 1,209,600 s.
  - interval: 5s
    input_series:
      - {series: 'tso_certificate_expiry_timestamp_seconds{job="tso", instance="a", of="caller", holder="billing"}', values: 1209900x90}
      - {series: 'tso_certificate_expiry_timestamp_seconds{job="tso", instance="b", of="caller", holder="billing"}', values: 1209900x90}
      - {series: 'tso_certificate_expiry_timestamp_seconds{job="tso", instance="a", of="process", holder="a:7001"}', values: 31536000x90}
    alert_rule_test:
      - {alertname: TsoCertificateExpiring, eval_time: 280s}
      - alertname: TsoCertificateExpiring
        eval_time: 420s
        exp_alerts:
          - exp_labels: {job: tso, of: caller, holder: billing, severity: ticket}
            exp_annotations:
              summary: "The caller certificate of billing expires within two weeks."
              runbook: docs/runbook.md#tsocertificateexpiring
