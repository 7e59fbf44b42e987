# An agent told its cluster only when tenant 1 was served

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** While tenant 1 was over its limit, the Python client got no timestamp of any tenant from an agent.
- **Cause.** That client first calls `GET /v1/cluster`. The question names tenant 1, since every request names a tenant,
  and the agent fetched a timestamp for it.
- **Fix.** An agent that knows its cluster answers by itself.
- **Cost.** None.
- **Test.** `TestPythonClientIsServedByAnAgentWhileAnotherTenantIsAtItsLimit`.
