// Package keystore holds a keeper's round keys, escrow keys and part logs in round_key_directory. Only a child process reads
// a round key, so that its exit erases every copy in memory.
package keystore
