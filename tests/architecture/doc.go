// Package architecture checks the import rules of docs/architecture.md.
package architecture
