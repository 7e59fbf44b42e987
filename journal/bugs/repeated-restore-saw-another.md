# A repeated restore took an old receipt for another restore

Date: 2027-01-09. Found by an independent test of the operator's tools (CB1).

- **How it showed.** The repeat of a restore that had succeeded was refused, if it took over 250 ms.
- **Cause.** A repeat did not note which receipts were there when it began, so it took them all for new.
- **Fix.** It notes them, at no cost.
- **Test.** `TestSlowRepeatTakesNoOldReceiptForAnotherRestore`.
