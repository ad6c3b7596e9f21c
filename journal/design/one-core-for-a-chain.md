# A chain of faults runs on one core

Topic: Speed under load. Being measured.

## The question for separate machines

Steal shows only there. A fault's thread halts its core at every fault, and the host must schedule that again. Does a chain bear steal better if that core is kept awake, or if the thread is woken on the pager's core? And should spinning go on when reads are slow? Six machines give a few busy hosts at any time.
