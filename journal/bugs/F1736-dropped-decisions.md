# F1736: the review page dropped decisions

**Found by** an independent, model-run test of the review page in Chromium. At 150 ms a key, 15 of 20 exclusions and 2 of 12 labels were saved,
without an error.

**Cause.** `sendDecision` returned while another decision was being saved, and each reload cleared the ticks.

**Fix.** Decisions are queued and sent in order. Cards change at the key press, and a reload keeps ticks and focus. Each refusal stays on the page
with the item's name. Leaving with unsaved decisions asks first.

**Cost.** None.

**Test.** `test_page_saves_or_refuses_each_key_pressed_during_a_save`, in Chromium.
