package sim

// KernelByte is for tests that account for all of a machine's time.
const KernelByte = kernelByte
