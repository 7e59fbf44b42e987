# The balancer moved tenants after their pin was confirmed

Date: 2027-01-09. Found by an independent test of the servers (SV7).

- **How it showed.** Up to 53 tenants changed their group just after `PinGroups` had returned.
- **Cause.** A pin waited only for transfers of whole groups, and only at their source.
- **Fix.** The leader confirms a pin or a pause once the balancer's transfers that it concerns have ended.
- **Cost.** The command waits for those.
- **Test.** `TestPinOrPauseIsNotConfirmedWhileTheBalancerMovesTenants`.
