# Each alert has an entry under its name in docs/runbook.md, and a test in alerts_test.yml.
groups:
  - name: tso
    rules:
      # What tenants feel now.

      - alert: TsoTimestampsWentBack
        expr: tso_agent_steps_back_total > 0
        labels: {severity: page}
        annotations:
          summary: "The cluster has given the agent {{ $labels.instance }} a backward timestamp."
          runbook: docs/runbook.md#tsotimestampswentback

      - alert: TsoGroupWithoutPrimary
        expr: max by (job) (tso_groups_at_risk{risk="no_primary"}) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} groups have no live primary, so their tenants get no timestamps."
          runbook: docs/runbook.md#tsogroupwithoutprimary

      - alert: TsoCeilingReached
        expr: sum by (job) (rate(tso_refusals_total{reason="ceiling_reached"}[1m])) > 0
        labels: {severity: page}
        annotations:
          summary: "Requests are refused because groups have reached their ceilings."
          runbook: docs/runbook.md#tsoceilingreached

      # A spare, which has had no groups for a day, refuses every caller that has it as a cell.
      - alert: TsoRefusing
        expr: >-
          sum by (job) (rate(tso_refusals_total{reason!~"over_limit|over_share"}[1m]))
          / sum by (job) (rate(tso_replies_total{verdict!="parked"}[1m])) > 0.01
          unless max by (job) (max_over_time(tso_groups[1d])) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of requests are refused."
          runbook: docs/runbook.md#tsorefusing

      - alert: TsoCallersWaiting
        expr: >-
          1 - sum by (job) (rate(tso_agent_wait_seconds_bucket{outcome="issued", le="0.1"}[1m]))
          / sum by (job) (rate(tso_agent_wait_seconds_count{outcome=~"issued|timed_out"}[1m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the calls through agents time out, or wait over 100 ms."
          runbook: docs/runbook.md#tsocallerswaiting

      - alert: TsoAgentFailing
        expr: >-
          rate(tso_agent_wait_seconds_count{outcome="failed"}[1m]) > 0
          unless ignoring (outcome) rate(tso_agent_wait_seconds_count{outcome="issued"}[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The agent {{ $labels.instance }} fails its calls, and serves none."
          runbook: docs/runbook.md#tsoagentfailing

      - alert: TsoServerOverloaded
        expr: rate(tso_shed_total[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is shedding requests."
          runbook: docs/runbook.md#tsoserveroverloaded

      - alert: TsoKernelLosingDatagrams
        expr: rate(tso_socket_overflows_total[1m]) > 0 or rate(tso_datagrams_unsent_total[1m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: >-
            The kernel of {{ $labels.instance }}
            {{ if $labels.error }}refuses to send datagrams, with {{ $labels.error }}
            {{- else }}drops datagrams because a socket is full{{ end }}.
          runbook: docs/runbook.md#tsokernellosingdatagrams

      - alert: TsoDroppingConnections
        expr: rate(tso_connections_dropped_total[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ $labels.instance }} is closing connections for want of {{ $labels.short_of }}.
            {{ if eq $labels.short_of "files" }}Raise its limit on open files
            {{- else if eq $labels.short_of "memory" }}Raise its --client-memory
            {{- else }}Give it more CPU{{ end }}, or send it fewer clients.
          runbook: docs/runbook.md#tsodroppingconnections

      # What they will feel next.

      - alert: TsoStoreWithoutLeader
        expr: >-
          max by (job) (tso_store_leader) == 0
          or (count by (job) (up{job=~"tso.*"}) unless count by (job) (tso_store_leader))
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "The store has no leader: no failover can happen, and no ceiling can be saved."
          runbook: docs/runbook.md#tsostorewithoutleader

      - alert: TsoStoreCannotSave
        expr: sum by (job) (tso_store_cannot_save) * 2 > count by (job) (tso_store_cannot_save)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Too few of the store's disks work: no failover can happen, and no ceiling can be saved."
          runbook: docs/runbook.md#tsostorecannotsave

      - alert: TsoCeilingRunningOut
        expr: max by (job) (tso_ceiling_lead_min_seconds) < 0.5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Ceilings are not being saved; groups are counting through their reserves."
          runbook: docs/runbook.md#tsoceilingrunningout

      - alert: TsoGroupWithoutStandby
        expr: max by (job) (tso_groups_at_risk{risk="no_standby"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} groups have no live standby."
          runbook: docs/runbook.md#tsogroupwithoutstandby

      - alert: TsoStoreMemberUnproven
        expr: max by (job) (tso_store_members{state="unproven"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "A store member is running, but is not proven: it neither votes nor grants leases."
          runbook: docs/runbook.md#tsostorememberunproven

      - alert: TsoStoreMemberUnreachable
        expr: max by (job) (tso_store_members{state="unreachable"}) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The store's leader cannot reach a member."
          runbook: docs/runbook.md#tsostorememberunreachable

      - alert: TsoTenantsWaitForAnotherCell
        expr: max by (job) (tso_tenants_waiting_for_cells) > 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} tenants wait for another cell to answer."
          runbook: docs/runbook.md#tsotenantswaitforanothercell

      # What can wait for the morning.

      - alert: TsoCellUnreachable
        expr: max by (job, cell) (tso_cell_up) == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The link to cell {{ $labels.cell }} is broken."
          runbook: docs/runbook.md#tsocellunreachable

      - alert: TsoTransferStuck
        expr: max by (job) (max_over_time(tso_oldest_transfer_seconds[5m])) > 10
        labels: {severity: ticket}
        annotations:
          summary: "A transfer has waited for {{ $value }} s."
          runbook: docs/runbook.md#tsotransferstuck

      - alert: TsoTimestampsFarAhead
        expr: max by (job) (tso_ceiling_lead_max_seconds) > 60
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Some timestamps are {{ $value | humanizeDuration }} ahead of real time."
          runbook: docs/runbook.md#tsotimestampsfarahead

      - alert: TsoServerDown
        expr: max by (job) (tso_servers{state=~"down|unready"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "A timestamp server is down, or cannot serve."
          runbook: docs/runbook.md#tsoserverdown

      # A server whose load has been taken away can look healthy for a while, so this counts: over 3 minutes of the last 10.
      - alert: TsoServerSick
        expr: count_over_time((max by (job) (tso_servers_troubled) > 0)[10m:10s]) > 18
        labels: {severity: ticket}
        annotations:
          summary: "A timestamp server keeps stalling or queueing."
          runbook: docs/runbook.md#tsoserversick

      - alert: TsoFailoversRepeating
        expr: max by (job) (increase(tso_failovers_total[15m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "Failovers keep happening."
          runbook: docs/runbook.md#tsofailoversrepeating

      - alert: TsoStoreDiskSlow
        expr: tso_store_save_seconds > 0.25
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow, full or hung."
          runbook: docs/runbook.md#tsostorediskslow

      - alert: TsoStoreClockSkewed
        expr: abs(tso_store_clock_offset_seconds) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} disagrees with the other members'."
          runbook: docs/runbook.md#tsostoreclockskewed

      - alert: TsoStoreOdd
        expr: max by (job) (sum by (job, instance) (tso_store_members)) % 2 == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The store has an odd number of members, and its vacant seat counts as a dead member."
          runbook: docs/runbook.md#tsostoreodd

      - alert: TsoBalancerPaused
        expr: max by (job) (tso_balancer_paused) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The balancer is paused, so lost standbys are not replaced."
          runbook: docs/runbook.md#tsobalancerpaused

      # The range carries the wait across elections, during which no member exports the metric.
      - alert: TsoUpgradeNotFinalized
        expr: max by (job) (max_over_time(tso_upgrade_unfinalized[5m])) == 1
        for: 1d
        labels: {severity: ticket}
        annotations:
          summary: "An upgrade has not been finalized for a day, so some of the newer build's fixes are not in force."
          runbook: docs/runbook.md#tsoupgradenotfinalized

      - alert: TsoCertificateExpiring
        expr: min by (job, of, holder) (tso_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.of }} certificate {{ with $labels.holder }}of {{ . }} {{ end }}expires within two weeks."
          runbook: docs/runbook.md#tsocertificateexpiring

      - alert: TsoProcessNotScraped
        expr: up{job=~"tso.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
          runbook: docs/runbook.md#tsoprocessnotscraped
