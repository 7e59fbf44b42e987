# A repeated delete, --must-be-new and a dry run spoke for one cell alone

Date: 2027-01-10.

- **Found by** the test of cells, the adoption by the manual, and the test from other systems' reports.
- **How it showed.** A repeated delete gave an old bound while another cell served the ID, or had deleted it later. `--must-be-new` accepted an ID that another
  cell had deleted. A dry run accepted one that lived there.
- **Cause.** Only a real create asked the other cells, and it judged a deletion by its timestamps alone.
- **Fix.** All three ask. A repeat gives the highest bound, or is refused.
- **Cost.** They fail while a linked cell is down. A first delete asks nobody.
- **Test.** `TestRepeatsAndDryRunsAreTrueAcrossCells`, and `TestDeletedTenantsOfARetiredCellGoOnAboveTheirPasts`.
