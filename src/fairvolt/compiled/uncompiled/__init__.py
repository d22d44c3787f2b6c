"""Runs the kernels of control as Python, with the arithmetic of their machine code. docs/compiled.md says when."""
