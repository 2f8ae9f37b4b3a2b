#!/bin/sh
set -e

# Users and /var/lib/kalcount-* stay, because they hold identity keys.
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
	systemctl stop 'kalcount-relay@*' 'kalcount-keeper@*' 'kalcount-tally@*'
fi
