//go:build !linux

package main

import "os"

func configureChild(*os.File) {}
