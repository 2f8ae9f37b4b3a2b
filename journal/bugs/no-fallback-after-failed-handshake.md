# An address that accepted TCP and then failed was dialed for ever

Found by an independent model, testing public networks.

**How it showed.** A relay whose IPv6 path stalled never tried the tally's IPv4 address.

**Cause.** Only a timeout of the TCP connection led to the next address.

**Fix.** After a failed handshake the next connection uses the host's other addresses, and keeps one that works. The first handshake has 3 s while another address is untried.

**Cost.** A tally with several addresses that needs over 3 s for a handshake gets one more.

**Test.** `TestFailedHandshakeTurnsToTheNextAddressOfTheHost`.
