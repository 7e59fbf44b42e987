# A server's new pod had no file, and so was no witness

Date: 2027-01-09. Found by a review of the known issues (J9).

- **How it showed.** By reading. Whatever brings back most members' volumes from snapshots is likely to replace every
  pod too. No server would then have had the file by which it halts such a store.
- **Cause.** The manifest kept the file in an `emptyDir`, so that a pod could start anywhere.
- **Fix.** Each server claims a volume.
- **Cost.** A volume for each server, which may tie its pod to a zone. The upgrade must make the StatefulSet anew.
- **Test.** `TestAServersFileOutlivesItsPod` reads the manifest. Neither that nor the upgrade has been run under
  Kubernetes.
