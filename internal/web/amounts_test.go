package web_test

import (
	"os"
	"testing"
)

func TestThePagesReadAmountsAsTheCommandLineDoes(t *testing.T) {
	w := calm(t)
	phone := newDevice(t)
	phone.open(w.front(w.skerry))
	misread := phone.await(`const { readAmount } = await import("/lib/typed-amount.js");
		return JSON.stringify(JSON.parse(%s).filter(({ text, decimals, amount, refused }) => {
			try {
				return readAmount(text, { code: "KSD", decimals }, "1") !== amount;
			} catch ({ message }) {
				return !refused || !message.includes(refused);
			}
		}))`, string(must(os.ReadFile("../../charter/testdata/amounts.json"))(t)))
	if misread != "[]" {
		t.Errorf("the pages misread %s", misread)
	}
}

func TestAnAmountIsTakenAsTheWalletWritesIt(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	w.treasuryPays(ada, 900_00, "")
	ada.see("1,000.00 KSD")
	ada.review(bram.address, ada.await(`return document.querySelector(".figure").innerText`), "")
	ada.press("Pay 1,000.00")
	ada.see("Paid 1,000.00 KSD")
	ada.has(0)
	till := bram.till()
	till.charge("1 250,50", "A boat")
	till.see("1,250.50 KSD")
}
