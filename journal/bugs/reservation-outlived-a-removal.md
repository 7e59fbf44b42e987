# A reservation outlived the removal of its cell

Date: 2027-01-10. See [the decision](../decisions/pasts.md).

- **Found by** the test of the fixes of cells, on real processes.
- **How it showed.** A cell removed another to which it had an offer open. That one kept the ID reserved, so it "had 1
  tenant", and a third cell could not remove it (VC8).
- **Cause.** Only the source's next call ended a reservation, and a removal ends the calls.
- **Fix.** The removed cell still greets the other. A header that lists it as removed ends that cell's reservations.
  Under separate authorities that greeting is refused, so the remover sends one of its own as its link ends.
- **Cost.** One call. **Still open** if the removed cell is out of reach just then, and is refused afterwards.
- **Tests.** `TestRemovedCellEndsTheReservationsOfTheOneThatRemovedIt` and `TestRemovedCellOfAnotherAuthorityEndsItsReservations`. Expected to fail:
  `TestReservationEndsThoughTheRemovedCellHearsNoMoreOfItsSource`.
