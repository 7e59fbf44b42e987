# A process that listened on a host name never joined

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** With `--listen localhost:7001` and no `--advertise`, no store formed and no server registered.
- **Cause.** The core knew itself by the name, but the transport signed its frames with the bound IP, which no peer
  knew.
- **Fix.** Both use the same address.
- **Cost.** None.
- **Test.** `TestProcessThatListensOnAHostNameNeedsNoAdvertise`.
