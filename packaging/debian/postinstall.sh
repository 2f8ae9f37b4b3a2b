#!/bin/sh
set -e
[ "$1" = configure ] || [ "$1" = abort-remove ] || exit 0

for role in relay keeper tally; do
	user="kalcount-$role"
	getent group "$user" >/dev/null || groupadd --system "$user"
	getent passwd "$user" >/dev/null ||
		useradd --system --gid "$user" --home-dir "/var/lib/$user" --no-create-home --shell /usr/sbin/nologin "$user"
	[ -d "/var/lib/$user" ] || install -d -o "$user" -g "$user" -m 0750 "/var/lib/$user"
done

# A clean restart loses no round, unless the changelog says that the protocol has changed.
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
	systemctl try-restart 'kalcount-relay@*' 'kalcount-keeper@*' 'kalcount-tally@*'
	if [ -f /run/kalcount-removed-units ]; then
		# A node that fails to start must not fail the installation, or keep the others down.
		while read -r unit; do
			systemctl start "$unit" || true
		done </run/kalcount-removed-units
		rm /run/kalcount-removed-units
	fi
fi
