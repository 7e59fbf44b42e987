# One dialer, and names looked up only in doubt

Date: 2027-01-05

Every client looked up every server's name about once a second, and a store member whose pod had a new IP could not be reached
until DNS caches expired. Now a name is looked up only while its process is silent, and a member that is heard from a new IP is
dialled there.

## Crowds
