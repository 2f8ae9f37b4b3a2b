#!/bin/sh
set -e

# Users and /var/lib/kalcount-* stay, because they hold identity keys.
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	# The next installation starts these again.
	systemctl list-units --state=active,activating --plain --no-legend 'kalcount-relay@*' 'kalcount-keeper@*' 'kalcount-tally@*' |
		cut -d ' ' -f 1 >/run/kalcount-removed-units
	systemctl stop 'kalcount-relay@*' 'kalcount-keeper@*' 'kalcount-tally@*'
fi
