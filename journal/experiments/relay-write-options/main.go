// Command relaywriteoptions times one durable write by each of 6,500 relays that share the disk of the working directory.
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const relayCount, concurrency = 6500, 1300

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// writeFile writes data at the start of a file, or at its end with os.O_APPEND.
func writeFile(path string, flags int, data []byte, sync func(descriptor int) error) {
	descriptor, err := syscall.Open(path, os.O_WRONLY|flags, 0o600)
	check(err)
	_, err = syscall.Write(descriptor, data)
	check(err)
	check(sync(descriptor))
	check(syscall.Close(descriptor))
}

func replaceFile(path string, data []byte) {
	writeFile(path+".tmp", os.O_CREATE, data, syscall.Fsync)
	check(os.Rename(path+".tmp", path))
	directory, err := os.Open(filepath.Dir(path))
	check(err)
	check(directory.Sync())
	check(directory.Close())
}

func timeBurst(root, name string, data []byte, write func(path string, data []byte)) {
	syscall.Sync()
	start := time.Now()
	var group sync.WaitGroup
	for first := range concurrency {
		group.Go(func() {
			for index := first; index < relayCount; index += concurrency {
				directory := fmt.Sprintf("%s/%d", root, index)
				if name == "create" {
					check(os.MkdirAll(directory, 0o700))
				}
				write(directory+"/file", data)
			}
		})
	}
	group.Wait()
	fmt.Printf("%s, %d KiB: %.2f s\n", name, len(data)>>10, time.Since(start).Seconds())
}

func main() {
	root, err := os.MkdirTemp(".", "relays-")
	check(err)
	buffer, err := syscall.Mmap(-1, 0, 1<<16, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	check(err)
	for index := range buffer {
		buffer[index] = byte(index)
	}
	skipSync := func(int) error { return nil }
	timeBurst(root, "create", buffer[:4096], replaceFile)
	for _, size := range []int{4 << 10, 56 << 10} {
		data := buffer[:size]
		timeBurst(root, "replace", data, replaceFile)
		timeBurst(root, "append", data, func(path string, data []byte) { writeFile(path, os.O_APPEND, data, syscall.Fdatasync) })
		timeBurst(root, "in place", data, func(path string, data []byte) { writeFile(path, 0, data, syscall.Fdatasync) })
		timeBurst(root, "in place, direct", data, func(path string, data []byte) { writeFile(path, syscall.O_DIRECT|syscall.O_DSYNC, data, skipSync) })
		timeBurst(root, "in place, direct, no flush", data, func(path string, data []byte) { writeFile(path, syscall.O_DIRECT, data, skipSync) })
	}
}
