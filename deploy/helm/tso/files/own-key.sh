#!/bin/sh
# Keeps $OWN/current a copy of one pod's files among $SECRETS, where Kubernetes mounts those of all its set's pods.
# A StatefulSet cannot name a Secret for each pod, and a mount of one pod's part would never be refreshed.
set -u
while true; do
	version=$(readlink "$SECRETS/..data") # Kubernetes swaps this link when a Secret changes.
	old=$(readlink "$OWN/current")
	if [ "$version" != "$old" ] && [ -e "$SECRETS/$version/$POD/tls.key" ]; then
		rm -rf "${OWN:?}/$version"
		cp -R "$SECRETS/$version/$POD" "$OWN/$version" &&
			{ [ ! -e "$SECRETS/$version/revoked.crt" ] || cp "$SECRETS/$version/revoked.crt" "$OWN/$version"; } &&
			ln -sfn "$version" "$OWN/next" && mv -T "$OWN/next" "$OWN/current" &&
			rm -rf "${OWN:?}/${old:-next}"
	fi
	sleep 1
done
