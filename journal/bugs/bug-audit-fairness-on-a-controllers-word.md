# Fairness was called kept on an idle controller's word

**Found** by the outside check of 0a5b6a60 (W2). Under a pause or an opt-out that nobody acknowledged, a device that said it was paused left its group, and the rest were called fair.

**Cause.** The record cannot show whether such an order arrived. Only voltage was put in doubt for that.

**Fix.** Fairness is unproven while such a device stands aside and its zone is at work. Repeating the order until it is acknowledged settles it. Calling it broken would blame a controller that obeys.

**Test.** `audit/test_hidden_by_orders.py::test_fairness_is_not_called_kept_on_an_idle_controllers_word`.
