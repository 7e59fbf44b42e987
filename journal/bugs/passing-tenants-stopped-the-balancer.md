# Short-lived tenants stopped the balancer

Date: 2027-01-09. Found by an independent test of the servers (SV2).

- **How it showed.** Two busy tenants were deleted each second. A new server had no group after a minute, and a very
  busy tenant was not split off.
- **Cause.** A group was measured anew when its busiest tenant left. One unmeasured group took its server out of the
  round, and cancelled every split.
- **Fix.** The group stays measured. A moved tenant's rate is subtracted, and a deleted one's fades. A split waits for
  no other group.
- **Cost.** A deleted tenant's load still counts for some seconds.
- **Test.** `TestNewServerGetsGroupsThoughBusyTenantsKeepBeingDeleted`.
