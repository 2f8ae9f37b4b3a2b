module relaywriteoptions

go 1.26
