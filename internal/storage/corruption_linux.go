package storage

import "syscall"

// corruptionErrors has the errors with which ext4 and XFS report a wrong checksum and a corrupt inode.
var corruptionErrors = []error{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN}
