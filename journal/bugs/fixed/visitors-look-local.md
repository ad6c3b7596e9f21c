# Every visitor came from 127.0.0.1, and a customer could take the platform's names.

Status: fixed. Rank B.

Found at `193cba1` by two testers, both models. [The design](../../design/visitors-address.md) has the causes, the options and the tests.
