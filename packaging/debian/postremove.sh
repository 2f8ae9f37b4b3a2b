#!/bin/sh
set -e

# The links that `systemctl enable` has made. After a plain removal they stay, for a later installation.
if [ "$1" = purge ]; then
	rm -f /run/kalcount-removed-units
	for role in relay keeper tally; do
		rm -f /etc/systemd/system/multi-user.target.wants/kalcount-"$role"@*.service
	done
fi

if { [ "$1" = remove ] || [ "$1" = purge ]; } && [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
