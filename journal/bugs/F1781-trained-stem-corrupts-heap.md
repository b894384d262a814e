# F1781: training a stem with a strided 1x1 convolution corrupted the heap

**Found by** an independent, model-run test of photo models, with MobileOne and FastViT.

**Symptom.** `network init` died from SIGSEGV or "corrupted double-linked list".

**Cause.** Photos reach the model in channels-last order. oneDNN's weight gradient of such a convolution then writes past a buffer, if the input has fewer channels than a vector has values.
One layer alone crashed with 1, 3, 4 and 7 channels under AVX2, and also with 8, 12 and 15 under AVX-512. It passed with 17 channels, a stride of 1, or a 3x3 kernel.

**Fix.** In every task's model, a hook gives such a layer a contiguous copy of its input. A call of `functional.conv2d` outside a module is not covered.

**Cost.** One copy of the input for each such layer. Other models are unchanged.

**Test.** `tasks/test_convolution_layout.py`.
