#!/bin/sh
set -e
[ "$1" = configure ] || [ "$1" = abort-remove ] || exit 0

# Status 101 of policy-rc.d forbids the action $2 for the service $1.
is_allowed() {
	status=0
	if command -v policy-rc.d >/dev/null; then
		policy-rc.d "$1" "$2" </dev/null || status=$?
	fi
	[ "$status" != 101 ]
}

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
	set --
	for role in relay keeper tally; do
		if is_allowed "kalcount-$role" restart; then
			set -- "$@" "kalcount-$role@*"
		fi
	done
	[ $# = 0 ] || systemctl try-restart "$@"
	if [ -f /run/kalcount-removed-units ]; then
		# A node that fails to start must not fail the installation, or keep the others down.
		while read -r unit; do
			if is_allowed "${unit%%@*}" start; then
				systemctl start "$unit" || true
			fi
		done </run/kalcount-removed-units
		rm /run/kalcount-removed-units
	fi
fi
