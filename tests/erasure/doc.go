// Package erasure holds tests that search the memory, files and output of running kalcount processes for
// secrets that must have been erased. They read only processes that they have started, run only on Linux, and
// need CAP_SYS_PTRACE, because the daemons clear their dumpable flag.
package erasure
