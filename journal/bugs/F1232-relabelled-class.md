# F1232: cheaters who relabel one class are paid (open)

**Found by** the offline chains of [the gate](../bounded-gate.md#one-relabelled-class), which has the cause and the attempts. On CIFAR-100, the class's recall fell by 5 to 14 points. No further fix was tried.

**Test.** `tests/validation/test_relabelled_class.py`, an expected failure. With 100 classes and one wrong label in 24, ten turns earned 67 credits, and the recall fell from 94 to 91%.
So it fails for the pay. Its limit of 5 points is reached only in some chains: others lost 1 to 10.
