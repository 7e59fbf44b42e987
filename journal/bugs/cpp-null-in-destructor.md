# A C++ callback crashed under libc++ while its client was destroyed

Date: 2027-01-09. Found by an independent test of the clients (CL12).

- **How it showed.** A callback that retried got a segmentation fault in place of `TSO_CLOSED`.
- **Cause.** libc++ clears a `unique_ptr` before it runs the deleter, and the last callbacks run inside that.
- **Fix.** A plain pointer, and a destructor. The tests of the libraries now run under libc++ too.
- **Cost.** None to users. CI needs clang.
- **Test.** `TestACallbackMayRetryWhileItsClientIsDestroyed`.
